"""An import contract that import-linter lacks, since it sees no further than a library's name."""

import ast
import sys
from pathlib import Path

from importlinter import Contract, ContractCheck, fields, output

_SOURCE = Path(__file__).parents[2] / "src"


def private_imports(text: str) -> list[str]:
    """The names with a private part that this code imports from installed libraries."""
    names = []
    for node in ast.walk(ast.parse(text)):
        if isinstance(node, ast.Import | ast.ImportFrom):
            above = f"{node.module}." if isinstance(node, ast.ImportFrom) else ""
            names += [f"{above}{alias.name}".split(".") for alias in node.names]
    return [
        ".".join(parts)
        for parts in names
        if parts[0] not in {"tidegraph", *sys.stdlib_module_names}
        and any(x.startswith("_") and not x.endswith("__") for x in parts[1:])
    ]


class PrivateNames(Contract):
    """Only these modules and packages import private names, and each of them does."""

    allowed_importers = fields.SetField(subfield=fields.StringField())

    def check(self, graph, verbose):
        faults, unused = [], set(self.allowed_importers)
        for path in sorted((_SOURCE / "tidegraph").rglob("*.py")):
            module = ".".join(path.relative_to(_SOURCE).with_suffix("").parts)
            allowing = {x for x in self.allowed_importers if f"{module}.".startswith(f"{x}.")}
            if names := private_imports(path.read_text()):
                unused -= allowing
                faults += [] if allowing else [f"{module} imports {name}" for name in names]
        faults += [f"{module} no longer needs to be allowed" for module in sorted(unused)]
        return ContractCheck(kept=not faults, metadata={"faults": faults})

    def render_broken_contract(self, check):
        for fault in check.metadata["faults"]:
            output.print_error(fault)

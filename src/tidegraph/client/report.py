"""Write jobs' pages as one HTML file, which needs no server and loads nothing else."""

import base64
import hashlib
import html
import os
import re
from dataclasses import dataclass
from importlib import resources
from pathlib import Path

import msgspec

from tidegraph.protocol.reports import JobReport


@dataclass(frozen=True)
class Report:
    """Printed, it says what limited the job."""

    path: Path
    limit: str  # such as "compute" or "spilling"; empty if the job was too quick to tell
    verdict: str

    def __str__(self) -> str:
        return f"{self.verdict} See {self.path}"


def write_report(report: JobReport, path: str | os.PathLike[str] | None = None) -> Report:
    target = Path(f"report-{report.summary.job}.html" if path is None else path)
    title = f"{report.summary.name} {report.summary.job}"
    page = _page(title, report.verdict, report, "drawJob(data, false);")
    target.write_text(page, encoding="utf-8")
    return Report(target, report.summary.limit, report.verdict)


def write_block(
    reports: list[JobReport], jobs: int, seconds: float, path: str | os.PathLike[str]
) -> None:
    data = {"reports": reports, "seconds": seconds, "unrecorded": jobs - len(reports)}
    drawing = "(window.onhashchange = () => drawBlock(data))();"
    page = _page("Performance report", f"{jobs} jobs in {seconds:.1f} s", data, drawing)
    Path(path).write_text(page, encoding="utf-8")


def _page(title: str, description: str, content: object, drawing: str) -> str:
    """The dashboard's own style and scripts, joined into one module."""
    static = resources.files("tidegraph") / "dashboard" / "static"
    style, *modules = [
        (static / name).read_text(encoding="utf-8")
        for name in ("style.css", "elements.js", "charts.js", "job.js", "block.js")
    ]
    script = re.sub(r"(?m)^import [^;]*;", "", "".join(modules))
    script += f'const data = JSON.parse(byId("report").textContent); {drawing}'
    digest = base64.b64encode(hashlib.sha256(script.encode()).digest()).decode()
    policy = f"default-src 'none'; style-src 'unsafe-inline'; script-src 'sha256-{digest}'"
    data = msgspec.json.encode(content).decode().replace("<", "\\u003c")
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="{policy}">
<meta name="description" content="{html.escape(description)}">
<title>{html.escape(title)}</title>
<style>{style}</style>
<header><h1>Tidegraph</h1></header>
<div id="block"></div>
<div id="job"></div>
<script type="application/json" id="report">{data}</script>
<script type="module">{script}</script>
</html>
"""

"""Write a job's page as one HTML file, which needs no server and loads nothing else."""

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
    target.write_text(_page(report), encoding="utf-8")
    return Report(target, report.summary.limit, report.verdict)


def _page(report: JobReport) -> str:
    """The dashboard's own style and scripts, joined into one module."""
    static = resources.files("tidegraph") / "dashboard" / "static"
    style, *modules = [
        (static / name).read_text(encoding="utf-8")
        for name in ("style.css", "elements.js", "charts.js", "job.js")
    ]
    script = re.sub(r"(?m)^import [^;]*;", "", "".join(modules))
    script += 'drawJob(JSON.parse(byId("report").textContent), false);'
    digest = base64.b64encode(hashlib.sha256(script.encode()).digest()).decode()
    policy = f"default-src 'none'; style-src 'unsafe-inline'; script-src 'sha256-{digest}'"
    data = msgspec.json.encode(report).decode().replace("<", "\\u003c")
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="{policy}">
<meta name="description" content="{html.escape(report.verdict)}">
<title>{html.escape(report.summary.name)} {report.summary.job}</title>
<style>{style}</style>
<header><h1>Tidegraph</h1></header>
<div id="job"></div>
<script type="application/json" id="report">{data}</script>
<script type="module">{script}</script>
</html>
"""

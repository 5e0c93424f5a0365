"""How clients, clusters, jobs and futures show themselves in a notebook.

Showing must not raise, so a scheduler that is away becomes a row that says so. The colours are the
notebook's own, whatever its theme.
"""

import contextlib
import html
from collections.abc import Mapping
from pathlib import Path

from dask.utils import format_bytes

from tidegraph.client.connection import Connection
from tidegraph.errors import ClusterError

_FRAME = "display: inline-block; padding: 0.4em 1em; border-left: 4px solid #2a7fb8"
_CELL = "padding: 0.15em 1.5em 0.15em 0; text-align: left; overflow-wrap: anywhere"


def card(
    title: str,
    facts: Mapping[str, str],
    connection: Connection | None,
    job: str = "",
    bar: str = "",
) -> str:
    """With a link to the dashboard, or to the job's page there. Only ``bar`` is markup."""
    rows = {name: html.escape(text) for name, text in facts.items()}
    if connection is not None and not connection.closed:
        try:
            link = connection.dashboard_link()
        except (ClusterError, OSError) as error:
            rows["Dashboard"] = html.escape(str(error))
        else:
            target = html.escape(f"{link}&job={job}" if job else link)
            text = html.escape(f"Job {job}" if job else link.partition("#")[0])
            rows["Dashboard"] = f'<a href="{target}" target="_blank">{text}</a>'
    body = "".join(
        f'<tr style="background: none"><th style="{_CELL}; white-space: nowrap">{name}</th>'
        f'<td style="{_CELL}">{value}</td></tr>'
        for name, value in rows.items()
    )
    return (
        f'<div style="{_FRAME}"><b>{html.escape(title)}</b><div>{bar}</div>'
        f'<table style="margin: 0.3em 0 0; table-layout: auto">{body}</table></div>'
    )


def cluster_card(title: str, connection: Connection, facts: Mapping[str, str]) -> str:
    """What the scheduler says of the cluster now, followed by ``facts``."""
    where = {"Cluster file": connection.cluster_file}
    try:
        cluster = connection.status().cluster
    except ClusterError as error:
        return card(title, {**where, "State": str(error), **facts}, None)
    slots = sum(worker.slots for worker in cluster.workers)
    memory = format_bytes(sum(worker.memory_limit for worker in cluster.workers))
    size = {"Workers": f"{len(cluster.workers):,}", "Slots": f"{slots:,}", "Memory": memory}
    return card(title, {**size, **facts, **where}, connection)


class ShownCluster:
    """Lets a cluster object show itself."""

    cluster_file: Path

    def _facts(self) -> dict[str, str]:
        """Any further rows."""
        return {}

    def _repr_html_(self) -> str:
        title = f"Tidegraph {type(self).__name__}"
        if not self.cluster_file.exists():
            return card(title, {"State": "closed"}, None)
        with contextlib.closing(Connection(self.cluster_file)) as connection:
            return cluster_card(title, connection, self._facts())

"""Who may open a dataset. The core knows users by name, but a name can go to other credentials."""

from collections.abc import Mapping

from tidegraph.core.scheduler import views
from tidegraph.core.scheduler.safety import publishing
from tidegraph.net.auth.credentials import Role
from tidegraph.protocol.jobs import Imports, Submit
from tidegraph.protocol.views import DatasetView
from tidegraph.runtime.scheduler.sessions.context import Context
from tidegraph.runtime.scheduler.sessions.outbox import Party


def _is_among(client: Party, readers: Mapping[str, int]) -> bool:
    principal, serial = client.principal, readers.get(client.welcome.user)
    return serial is not None and (principal.role is Role.ADMIN or serial == principal.serial)


def is_anothers(context: Context, client: Party, graph: int) -> bool:
    data = context.graphs.get(graph)
    return data is not None and not client.principal.may_read(data.owner.id)


def vet(context: Context, client: Party, submit: Submit) -> None:
    """Make what it may not have look as if there were no such graph."""
    for listed in submit.imports:
        if is_anothers(context, client, listed.source) and not _is_lent(context, client, listed):
            listed.source = 0
    if publication := submit.publication:
        if any(is_anothers(context, client, source) for source in publication.outputs):
            publication.outputs = {0: []}
        publication.readers = {x: context.analysts.get(x, 0) for x in publication.readers}


def _is_lent(context: Context, client: Party, listed: Imports) -> bool:
    source = context.core.graphs.get(listed.source)
    return source is not None and publishing.is_lent(
        source, listed.source_tasks, lambda x: _is_among(client, x.readers)
    )


def may_open(context: Context, client: Party, graph: int) -> bool:
    g = context.core.graphs.get(graph)
    if g is None or not g.reported or g.submit.publication is None:
        return False
    return _is_among(client, g.submit.publication.readers)


def open_to(context: Context, client: Party) -> list[DatasetView]:
    return [
        x
        for x in views.datasets(context.core)
        if (x.user == client.welcome.user and not is_anothers(context, client, x.graph))
        or _is_among(client, context.core.datasets[x.user, x.name].readers)
    ]


def strangers(context: Context, names: list[str]) -> list[str]:
    """An administrator's client may take any name, so without analysts none is wrong."""
    known = {*context.analysts, *(x.name for x in context.core.users.values() if not x.analyst)}
    return [name for name in names if context.analysts and name not in known]

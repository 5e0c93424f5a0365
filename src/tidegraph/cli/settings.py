"""Settings: each has one name, whether it comes as a flag, a variable or a line of TOML."""

import difflib
import math
import re
import tomllib
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any, Final, NamedTuple, TypeVar

import click

from tidegraph.cli import messages
from tidegraph.net.sockets import split_address
from tidegraph.protocol.job_ids import format_job_id, parse_job_id
from tidegraph.protocol.names import split_graph_id

_F = TypeVar("_F", bound=Callable[..., Any])


def flag_name(option: click.Parameter) -> str:
    return option.opts[0].removeprefix("--")


class Setting(click.Option):
    def __init__(self, declarations: list[str], also: str | None = None, **options: Any) -> None:
        options.setdefault("show_default", True)
        super().__init__(declarations, **options)
        self.variable = "TIDEGRAPH_" + flag_name(self).upper().replace("-", "_")
        self.envvar = [self.variable, also] if also else self.variable

    def get_error_hint(self, ctx: click.Context | None) -> str:
        """Blame the place that the value came from."""
        if ctx is None or self.name is None:
            return self.opts[0]
        source = ctx.get_parameter_source(self.name)
        if source is click.core.ParameterSource.ENVIRONMENT:
            return f"${self.variable}"
        if source is click.core.ParameterSource.DEFAULT_MAP:
            return f"{flag_name(self)} in {ctx.meta['config']}"
        return self.opts[0]


def setting(*declarations: str, **options: Any) -> Callable[[_F], _F]:
    return click.option(*declarations, cls=Setting, **options)


def settings(*decorators: Callable[[Any], Any]) -> Callable[[_F], _F]:
    """Several settings that commands share, as one decorator."""

    def apply(command: _F) -> _F:
        for decorate in reversed(decorators):
            command = decorate(command)
        return command

    return apply


class Command(click.Command):
    """A command with the settings that every command has."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.params += [
            Setting(
                ["--config"],
                type=click.Path(exists=True, dir_okay=False, path_type=Path),
                is_eager=True,
                expose_value=False,
                callback=_load_config,
                help="A TOML file of settings.",
            ),
            Setting(
                ["--message-level"],
                type=click.Choice(messages.LEVELS),
                default="info",
                help="The least important messages to write to standard error.",
            ),
            Setting(
                ["--message-format"],
                type=click.Choice(messages.FORMATS),
                default="text",
                help="json gives one object a line.",
            ),
        ]

    def invoke(self, ctx: click.Context) -> Any:
        messages.configure(ctx.params.pop("message_level"), ctx.params.pop("message_format"))
        return super().invoke(ctx)


def _load_config(ctx: click.Context, option: click.Parameter, path: Path | None) -> None:
    if path is None:
        return
    try:
        document = tomllib.loads(path.read_text())
    except ValueError as error:
        raise click.UsageError(f"{path} is not TOML: {error}") from None
    root = ctx.find_root()
    assert isinstance(root.command, click.Group)
    commands = root.command.commands
    tables = {name: table for name, table in document.items() if isinstance(table, dict)}
    shared = {name: value for name, value in document.items() if name not in tables}
    _require_known(path, "command", tables, commands)
    _require_known(path, "setting", shared, set(map(flag_name, _settings_of(root.command))))
    for name, table in tables.items():
        known = set(map(flag_name, _settings_of(commands[name])))
        _require_known(path, f"{name} setting", table, known)
    chosen = shared | tables.get(root.invoked_subcommand or "", {})
    ctx.meta["config"] = path
    # As text, so that a value is checked exactly as the same value on a flag would be.
    ctx.default_map = {
        str(option.name): str(chosen[flag_name(option)])
        for option in _settings_of(ctx.command)
        if flag_name(option) in chosen
    }


def _settings_of(command: click.Command) -> Iterator[Setting]:
    yield from (option for option in command.params if isinstance(option, Setting))
    if isinstance(command, click.Group):
        for subcommand in command.commands.values():
            yield from _settings_of(subcommand)


def _require_known(path: Path, what: str, names: Collection[str], known: Collection[str]) -> None:
    for name in names:
        if name not in known:
            near = difflib.get_close_matches(name, known, n=1)
            hint = f"; did you mean {near[0]}?" if near else ""
            raise click.UsageError(f"{path}: there is no {what} named {name}{hint}")


# Types. Each takes the text of a value, and raises ValueError with the rest of a sentence.

_SIZE: Final = re.compile(r"(\d+(?:\.\d+)?)\s*(?:([kmgt])(i?))?b?", re.IGNORECASE)
_PORTS: Final = re.compile(r"(.*):(\d+)(?:-(\d+))?")


def size(text: str) -> int:
    if not (match := _SIZE.fullmatch(str(text).strip())):
        raise ValueError(f"{text!r} is not a size such as 500MB or 16GiB")
    number, prefix, binary = match.groups()
    power = "kmgt".index(prefix.lower()) + 1 if prefix else 0
    return int(float(number) * (1024 if binary else 1000) ** power)


def seconds(text: str) -> float:
    try:
        value = float(str(text).removesuffix("s"))
    except ValueError:
        value = math.nan
    if not 0 <= value < math.inf:
        raise ValueError(f"{text!r} is not a number of seconds")
    return value


def positive_seconds(text: str) -> float:
    if not (value := seconds(text)):
        raise ValueError("it must be more than 0 seconds")
    return value


def resources(text: str) -> dict[str, float]:
    """As for Dask's workers, spaces may stand for the commas."""
    from tidegraph.protocol.resources import checked_resources

    return checked_resources(dict(x.partition("=")[::2] for x in text.replace(",", " ").split()))


def host_and_ports(text: str) -> tuple[str, int, int]:
    """The host, and the first and last port, of ``HOST:PORT`` or ``HOST:PORT-PORT``."""
    if match := _PORTS.fullmatch(text):
        first, last = int(match[2]), int(match[3] or match[2])
        if first <= last < 1 << 16:
            return match[1].strip("[]"), first, last
    raise ValueError(f"{text!r} is not of the form HOST:PORT or HOST:PORT-PORT")


def address(text: str) -> str:
    split_address(text)
    return text


class Job(NamedTuple):
    """A job's id. Without its origin, it means the running scheduler's."""

    origin: int | None
    graph: int

    def __str__(self) -> str:
        if self.origin is None:
            return "{}.{}".format(*split_graph_id(self.graph))
        return format_job_id(self.origin, self.graph)

    def require_origin(self, origin: int) -> None:
        if self.origin not in (None, origin):
            raise click.ClickException(f"job {self} is of another scheduler")


def job(text: str) -> Job:
    return Job(*parse_job_id(text))


FOLDER: Final = click.Path(file_okay=False, path_type=Path)
FILE: Final = click.Path(dir_okay=False, path_type=Path)

cluster_file = setting(
    "--cluster-file",
    also="TIDEGRAPH_CLUSTER",  # which is where ``Client()`` looks
    type=FILE,
    default="cluster.json",
    help="The file with the scheduler's address and credentials.",
)

"""Settings: each has one name, whether it comes as a flag, a variable or a line of TOML."""

import difflib
import logging
import math
import os
import re
import shlex
import tomllib
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any, Final, NamedTuple, TypeVar

import click

from tidegraph.cli import messages, paths
from tidegraph.net.sockets import split_address
from tidegraph.protocol.job_ids import format_job_id, parse_job_id
from tidegraph.protocol.names import split_graph_id

_F = TypeVar("_F", bound=Callable[..., Any])

logger = logging.getLogger(__name__)

_PREFIX: Final = "TIDEGRAPH_"


def flag_name(option: click.Parameter) -> str:
    return option.opts[0].removeprefix("--")


def variable_for(name: str) -> str:
    return _PREFIX + name.upper().replace("-", "_")


class Setting(click.Option):
    def __init__(self, declarations: list[str], also: str | None = None, **options: Any) -> None:
        options.setdefault("show_default", True)
        super().__init__(declarations, **options)
        self.variable = variable_for(flag_name(self))
        self.envvar = self.variables = [self.variable, also] if also else [self.variable]

    def from_file(self, value: object) -> str | list[str]:
        """As text, so that it is checked exactly as the same value on a flag would be."""
        if isinstance(value, list | dict):
            raise ValueError("it takes one value")
        if isinstance(value, bool) and not self.is_flag:
            raise ValueError("it is not something to turn on or off")
        if isinstance(self.type, click.Path) and not isinstance(value, str):
            raise ValueError("it takes a path, in quotes")
        if self.is_flag and not str(value).strip():
            raise ValueError("it takes true or false")
        return str(value)

    def get_error_hint(self, ctx: click.Context | None) -> str:
        """Blame the place that the value came from."""
        if ctx is None or self.name is None:
            return self.opts[0]
        source = ctx.get_parameter_source(self.name)
        if source is click.core.ParameterSource.ENVIRONMENT:
            return f"${next(filter(os.environ.get, self.variables))}"
        if source is click.core.ParameterSource.DEFAULT_MAP:
            return f"{flag_name(self)} in {ctx.meta['config']}"
        return self.opts[0]


class Several(Setting):
    """Its flag may be repeated, and the file may give a list. Its type splits each text."""

    def __init__(self, declarations: list[str], **options: Any) -> None:
        super().__init__(declarations, multiple=True, **options)

    def from_file(self, value: object) -> list[str]:
        texts: list[Any] = value if isinstance(value, list) else [value]
        if not all(isinstance(text, str) for text in texts):
            raise ValueError("it takes text in quotes, or a list of such")
        return texts

    def value_from_envvar(self, ctx: click.Context) -> list[str] | None:
        return [text] if (text := self.resolve_envvar_value(ctx)) else None

    def type_cast_value(self, ctx: click.Context, value: Any) -> tuple[Any, ...]:
        return tuple(item for items in super().type_cast_value(ctx, value) for item in items)


class Arguments(Several):
    """Another program's, in one string as for a shell, or in the file as a list."""

    def __init__(self, declarations: list[str], **options: Any) -> None:
        super().__init__(declarations, type=shlex.split, metavar="ARGUMENTS", **options)

    def from_file(self, value: object) -> list[str]:
        texts = super().from_file(value)
        return [shlex.join(texts)] if isinstance(value, list) else texts


def setting(*declarations: str, cls: type[Setting] = Setting, **options: Any) -> Callable[[_F], _F]:
    return click.option(*declarations, cls=cls, **options)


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
                type=paths.EXISTING_FILE,
                multiple=True,  # so that a second is refused, and does not replace the first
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
        _check_variables(ctx.find_root().command)
        return super().invoke(ctx)


def require_on(switch: str, *names: str) -> None:
    """Refuse settings that a switch would void, unless it overrides them from a stronger place."""
    ctx = click.get_current_context()
    options = {option.name: option for option in ctx.command.params}
    places = list(click.core.ParameterSource)  # the strongest first

    def rank(name: str) -> int:
        return places.index(ctx.get_parameter_source(name) or places[-1])

    for name in names:
        if ctx.params[name] and not ctx.params[switch] and rank(name) <= rank(switch):
            hint = options[name].get_error_hint(ctx)
            raise click.UsageError(f"{hint} would have no effect with --no-{switch}")


def in_file_for(command: str) -> dict[str, Any]:
    """What the file has at its top and in that command's table."""
    return dict(click.get_current_context().meta.get("by_command", {}).get(command, {}))


def mind_ignored(other: str, vital: Collection[str]) -> None:
    """This command does another's work, but not by that one's table. Say so, or refuse."""
    ctx = click.get_current_context()
    own, tables = str(ctx.command.name), ctx.meta.get("tables", {})
    strong = click.core.ParameterSource.COMMANDLINE, click.core.ParameterSource.ENVIRONMENT
    given = (x for x in ctx.command.params if ctx.get_parameter_source(str(x.name)) in strong)
    overridden = {*tables.get(own, ()), *map(flag_name, given)}
    for name, value in tables.get(other, {}).items():
        if name not in overridden and in_file_for(own).get(name) != value:
            problem = f"{name} under [{other}] is not for {own}"
            if name in vital and value:
                raise click.UsageError(f"{problem}: give it under [{own}] too")
            logger.warning("Ignoring a setting: %s.", problem)


def _check_variables(root: click.Command) -> None:
    """One that is like no setting's may be the site's own, or come from a Kubernetes service."""
    known = {name.removeprefix(_PREFIX) for x in _settings_of(root) for name in x.variables}
    given = {name.removeprefix(_PREFIX) for name in os.environ if name.startswith(_PREFIX)}
    for name in sorted(given - known):
        forms = name.upper(), re.sub("_(DIR|FILE|PATH)S?$", "", name)
        problem = f"there is no setting named ${_PREFIX}{name}"
        if near := [x for form in forms for x in difflib.get_close_matches(form, known, 1, 0.8)]:
            raise click.UsageError(f"{problem}; did you mean ${_PREFIX}{near[0]}?")
        logger.warning("Ignoring a variable: %s.", problem)


def _load_config(ctx: click.Context, option: click.Parameter, given: tuple[Path, ...]) -> None:
    if not given:
        return
    if len(set(given)) > 1:
        raise click.BadParameter("it takes one file")
    path = given[0]
    try:
        document = tomllib.loads(path.read_text("utf-8-sig"))
    except ValueError as error:
        raise click.UsageError(f"{path} is not TOML: {error}") from None
    root = ctx.find_root()
    assert isinstance(root.command, click.Group)
    commands = root.command.commands
    tables = {name: table for name, table in document.items() if isinstance(table, dict)}
    shared = {name: value for name, value in document.items() if name not in tables}
    _require_known(path, "command", tables, commands)
    _require_known(path, "setting", shared, _names_in_file(root.command))
    for name, table in tables.items():
        _require_known(path, f"{name} setting", table, _names_in_file(commands[name]))
    chosen = shared | tables.get(root.invoked_subcommand or "", {})
    ctx.meta["config"] = path
    ctx.meta["by_command"] = {name: shared | tables.get(name, {}) for name in commands}
    ctx.meta["tables"] = tables
    ctx.default_map = {
        str(own.name): from_file(own, chosen[flag_name(own)])
        for own in _settings_of(ctx.command)
        if flag_name(own) in chosen
    }


def from_file(option: click.Parameter, value: object) -> Any:
    assert isinstance(option, Setting)
    try:
        return option.from_file(value)
    except ValueError as error:
        hint = f"{flag_name(option)} in {click.get_current_context().meta['config']}"
        raise click.BadParameter(str(error), param_hint=hint) from None


def _names_in_file(command: click.Command) -> set[str]:
    return set(map(flag_name, _settings_of(command))) - {"config"}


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
    if not (prefix or float(number).is_integer()):
        raise ValueError(f"{text!r} needs a unit, as in 1.5GB")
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


def resources(text: str) -> list[tuple[str, float]]:
    """As for Dask's workers, spaces may stand for the commas."""
    from tidegraph.protocol.resources import checked_resources

    given = dict(x.partition("=")[::2] for x in text.replace(",", " ").split())
    return list(checked_resources(given).items())


def variable_names(text: str) -> list[str]:
    for name in (names := text.replace(",", " ").split()):
        if not re.fullmatch(r"[\w*]+", name):
            raise ValueError(f"{name!r} is not a variable's name, or a pattern such as AWS_*")
    return names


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


cluster_file = setting(
    "--cluster-file",
    also="TIDEGRAPH_CLUSTER",  # which is where ``Client()`` looks
    type=paths.FILE,
    default="cluster.json",
    help="The file with the scheduler's address and credentials.",
)

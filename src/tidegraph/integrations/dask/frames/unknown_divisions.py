"""Allow only steps that are known not to see partitions' ends, if a serial run may have others.

That is so after ``set_index`` and ``sort_values`` of a frame whose serial name cannot be learnt
(see ``serial_names``), and after ``repartition(partition_size=...)`` if the cut could go either way
(see ``serial_sizes``). The doubt is followed from there by the rules of ``blind_steps``.
"""

# mypy: allow-untyped-calls

import functools
import math
import operator
from typing import Any, Final, NamedTuple

import pandas as pd
from dask._collections import new_collection
from dask._expr import FinalizeCompute, _ExprSequence
from dask.dataframe.dask_expr import _expr
from dask.dataframe.dask_expr._concat import Concat
from dask.dataframe.dask_expr._merge import JoinRecursive, Merge, SemiMerge
from dask.dataframe.dask_expr._reductions import NFirst
from dask.dataframe.dask_expr._repartition import Repartition, RepartitionToMore
from dask.dataframe.dask_expr._shuffle import SetIndex, SortValues, _get_divisions
from dask.dataframe.dask_expr._util import LRU
from dask.utils import funcname

from tidegraph.errors import GraphError
from tidegraph.integrations.dask.frames import blind_steps, inferred_types, serial_sizes
from tidegraph.integrations.dask.frames.blind_steps import Given, operand
from tidegraph.integrations.dask.frames.serial_names import doubt_about
from tidegraph.integrations.dask.frames.unknowns import (
    COUNT,
    ENDS,
    GROUPS,
    INDEX,
    NOTHING,
    ORDER,
    PARTITIONS,
    Unknown,
    is_unjudged,
    unjudged,
)
from tidegraph.integrations.dask.previews import previewing

_NOTE: Final = "_unknown_ends"  # on an expression whose steps can no longer be judged

_SHOWN: Final = {
    ORDER: "the order of shuffled rows, of groups or of a sort's ties",
    INDEX: "an index that starts again in each partition",
    PARTITIONS: "the partitions",
}

_MOST_PIECES: Final = 12  # of a partition, to look at the order of groups

_tied: Final[Any] = LRU(100)  # by a column's name


class Doubt(NamedTuple):
    given: Given
    why: str = ""  # with the remedy
    partitioning: str = ""  # the same for steps whose partitions end together in any run
    ties: tuple[Any, ...] = ()  # the order is unknown if any of these columns repeats a value


_KNOWN: Final = Doubt(Given(NOTHING, 0))


def require_known(expression: Any, seen: Unknown, risk: str = "") -> bool:
    """For what is about to see this much of it. Gives whether there was anything to judge."""
    for doubt in (doubts := doubts_about(expression)):
        _require_known(doubt, seen, risk)
    return bool(doubts)


def require_like_times(frame: Any, *, has_index: bool, has_format: bool) -> None:
    """For a frame that is to be written as text."""
    for doubt in doubts_about(frame):
        if ENDS in doubt.given.unknown and not inferred_types.times_print_alike(
            frame, has_index=has_index, has_format=has_format
        ):
            _require_known(doubt, ENDS, "without date_format=, times may be written otherwise")


def _require_known(doubt: Doubt, seen: Unknown, risk: str = "") -> None:
    if shown := (_settled(doubt) if ORDER in seen else doubt).given.unknown & seen:
        what = next(text for part, text in _SHOWN.items() if part & shown)
        risk = risk or f"{what} may come out otherwise"
        raise GraphError(f"{risk} than in a serial run, since {doubt.why}")


def require_whole_head(head: Any, risk: str) -> None:
    """A head or a tail that has run short of rows shows where its partition ends."""
    if _has_origin(head):
        for step in _simplified(head).find_operations((_expr.Head, _expr.Tail)):
            require_known(step.frame, ENDS, risk)


def optimize(original: Any, expression: Any, *arguments: Any, **keywords: Any) -> Any:
    """Its steps are judged first, since they cannot be recognised afterwards."""
    if not (doubts := doubts_about(expression)):
        return original(expression, *arguments, **keywords)
    for doubt in doubts if isinstance(expression, FinalizeCompute) else ():
        _require_known(doubt, INDEX | ORDER)
    with unjudged():
        result = original(expression, *arguments, **keywords)
    if result._name != expression._name:
        for part, doubt in zip(_frames_in(result), doubts, strict=False):
            vars(part)[_NOTE] = doubt
    return result


def kept_doubt(expression: Any) -> Doubt | None:
    """For a frame that will have its partitions, but not its steps."""
    return next(map(_settled, doubts_about(expression)), None)


def note(expression: Any, doubt: Doubt | None) -> None:
    if doubt and doubt.given.unknown:
        vars(expression)[_NOTE] = doubt
        vars(expression)["_doubt"] = "was kept with partitions that may end elsewhere"


def doubts_about(expression: Any) -> list[Doubt]:
    """One for each of its frames, or none. It raises if a step may give other rows."""
    if not _has_origin(expression):
        return []
    known: dict[str, Doubt] = {}
    with unjudged():
        if isinstance(expression, FinalizeCompute):
            expression = expression.expr.finalize_compute()
        frames = _frames_in(expression)
        if type(expression) is _ExprSequence and all(isinstance(x, _expr.Expr) for x in expression):
            return [_doubt(x, known) for x in _simplified(expression).operands]
        return [_doubt(_simplified(x), known) for x in frames]


def _frames_in(expression: Any) -> list[Any]:
    if isinstance(expression, _expr.Expr):
        return [expression]
    return [frame for part in expression.dependencies() for frame in _frames_in(part)]


def _simplified(expression: Any) -> Any:
    """Sizes are those of the columns that are used, but simplifying may drop a noted step."""
    has_notes = any(_NOTE in vars(x) and x.dependencies() for x in expression.walk())
    return expression if has_notes else expression.simplify()


def _has_origin(expression: Any) -> bool:
    return not is_unjudged.get() and any(map(_is_origin, expression.walk()))


def _is_origin(step: Any) -> bool:
    """Whether it could raise a doubt."""
    if type(step) is JoinRecursive:  # which does not count them as its dependencies
        return any(_is_origin(x) for frame in step.frames for x in frame.walk())
    return bool(_NOTE in vars(step) or _is_by_size(step) or _name_is_unknown(step))


def _is_by_size(step: Any) -> bool:
    return type(step) is Repartition and step.operand("partition_size") is not None


def _name_is_unknown(step: Any) -> str:
    is_sort = isinstance(step, SetIndex | SortValues) and operand(step, "user_divisions") is None
    return doubt_about(step, may_read=True) if is_sort else ""


def _doubt(root: Any, known: dict[str, Doubt]) -> Doubt:
    pending = [root]
    while pending:
        if doubt := known.get((step := pending[-1])._name) or vars(step).get(_NOTE):
            known[pending.pop()._name] = doubt
        elif type(step) is JoinRecursive:
            known[step._name] = _doubt(step._lower(), known)
        elif waiting := [x for x in step.dependencies() if x._name not in known]:
            pending += waiting
        else:
            known[step._name] = _after(step, [known[x._name] for x in step.dependencies()])
    return known[root._name]


def _after(step: Any, sources: list[Doubt]) -> Doubt:
    is_sort = isinstance(step, SetIndex | SortValues | NFirst)
    if is_sort:
        sources = [*map(_settled, sources), _of_sample(step)]
    doubt = _KNOWN
    if any(x.given.unknown or x.ties for x in sources):
        doubt = _passed_on(step, sources)
    if is_sort:
        before = _together(sources).given.unknown
        is_cut = ENDS in (before if isinstance(step, NFirst) else doubt.given.unknown)
        if ORDER in before or (is_cut and not _is_stable(step)):
            doubt = doubt._replace(ties=(_sorted_by(step),))
    return _together([_of_cut(step), doubt]) if _is_by_size(step) else doubt


def _passed_on(step: Any, sources: list[Doubt]) -> Doubt:
    """To look for ties takes a pass over the data, which is spared while their order is unused."""
    unknown = _outcome(step, sources)
    if_tied = _outcome(step, [_with_order(x) if x.ties else x for x in sources])
    keeps_ties = unknown is not None and if_tied == unknown | ORDER
    if not keeps_ties and if_tied != unknown:
        unknown = _outcome(step, sources := list(map(_settled, sources)))
    doubt = _together(sources)
    if unknown is None:
        _require_known(doubt._replace(ties=()), INDEX | ORDER)
        risk = f"the step {_name_of(step)} may come out otherwise"
        raise GraphError(f"{risk} than in a serial run, since {doubt.why}")
    if ENDS in unknown and not inferred_types.are_steady(step):
        risk = f"the step {_name_of(step)} may give some rows another type or text"
        raise GraphError(f"{risk} than in a serial run, since {doubt.why}")
    if GROUPS in unknown:
        unknown = unknown & ~GROUPS | (NOTHING if _groups_come_sorted(step, doubt) else ORDER)
    is_joined = isinstance(step, Concat) or (isinstance(step, Merge) and step.known_divisions)
    counts = [_most(x, y) for x, y in zip(step.dependencies(), sources, strict=False)]
    most = (sum if is_joined else max)(counts) if COUNT in unknown else 0
    is_moved = is_joined or isinstance(step, SetIndex | SortValues | Repartition)
    return Doubt(
        Given(unknown, most),
        doubt.why,
        step._name if is_moved else doubt.partitioning,
        doubt.ties if keeps_ties else (),
    )


def _name_of(step: Any) -> str:
    is_mapped = type(step) is _expr.MapPartitions
    return f"map_partitions({funcname(step.func)})" if is_mapped else type(step).__name__


def _outcome(step: Any, sources: list[Doubt]) -> Unknown | None:
    if not any(x.given.unknown for x in sources):
        return NOTHING
    pairs = list(zip(step.dependencies(), sources, strict=False))
    if type(step) in (Merge, SemiMerge):
        left, right = (y.given._replace(most=_most(x, y)) for x, y in pairs)
        return blind_steps.merged(step, left, right)
    given = _together(sources).given._replace(most=max(_most(x, y) for x, y in pairs))
    is_aligned = isinstance(step, _expr.MaybeAlignPartitions) and type(step) is not _expr.MapAlign
    if is_aligned or (isinstance(step, Concat) and step.axis == 1):
        names = {x._name for x in step.args} if is_aligned else {x._name for x, _ in pairs}
        frames = [(x, y) for x, y in pairs if x._name in names]
        if is_aligned and len(frames) > 1 and not step.known_divisions:
            return blind_steps.aligned_by_hash(step, given)
        if len({(x.divisions, y.partitioning) for x, y in frames}) > 1:
            return None  # rows are matched within partitions that are made to agree
    return blind_steps.outcome(step, given)


def _most(step: Any, doubt: Doubt) -> int:
    return int(max(step.npartitions, doubt.given.most))


def _together(doubts: list[Doubt]) -> Doubt:
    doubts = [x for x in doubts if x.given.unknown or x.ties] or [_KNOWN]
    first = doubts[0]
    unknown = functools.reduce(operator.or_, (x.given.unknown for x in doubts))
    given = first.given._replace(unknown=unknown, most=max(x.given.most for x in doubts))
    ties = {y._name: y for x in doubts for y in x.ties}
    return first._replace(given=given, ties=tuple(ties.values()))


def _with_order(doubt: Doubt) -> Doubt:
    return doubt._replace(given=doubt.given._replace(unknown=doubt.given.unknown | ORDER))


def _settled(doubt: Doubt) -> Doubt:
    is_tied = ORDER not in doubt.given.unknown and any(map(_has_ties, doubt.ties))
    return (_with_order(doubt) if is_tied else doubt)._replace(ties=())


# Sorts.


def _of_sample(step: Any) -> Doubt:
    if (origin := _name_is_unknown(step)) and _is_sampled(step):
        remedy = "Do that before sorting, or give set_index its divisions="
        why = f"a frame that {origin} cannot be given the same divisions. {remedy}"
        asked = step._npartitions_input  # of which it has fewer if the sample repeats a value
        return Doubt(Given(ENDS if step.npartitions == asked else PARTITIONS, asked), why)
    return _KNOWN


def _is_sampled(step: Any) -> bool:
    if isinstance(step, SortValues):
        if step.frame.npartitions == 1:
            return False
        column, ascending = step.frame[step.by[0]], step._divisions_ascending
    else:
        column, ascending = step._divisions_column, step.ascending
    if (count := step._npartitions_input) == 1:
        return False
    *_, is_sorted = _get_divisions(step.frame, column, count, ascending, upsample=step.upsample)
    return not (is_sorted and count == step.frame.npartitions)


def _sorted_by(step: Any) -> Any:
    if isinstance(step, SetIndex):
        return step._divisions_column
    by = step.by if isinstance(step, SortValues) else step._columns
    return step.frame[by[0] if isinstance(by, list) and len(by) == 1 else by]


def _is_stable(step: Any) -> bool:
    """pandas' sort is not, unless it is asked to be, has several keys, or is left to Arrow."""
    kind = (operand(step, "sort_function_kwargs") or {}).get("kind")
    key = _sorted_by(step)._meta
    is_arrows = key.ndim == 1 and isinstance(key.array, pd.arrays.ArrowExtensionArray)
    return bool(kind in ("stable", "mergesort") or key.ndim == 2 or is_arrows)


def _has_ties(key: Any) -> bool:
    if key._name not in _tied:
        with unjudged(), previewing("look for ties"):
            values = new_collection(key)
            _tied[key._name] = (values.drop_duplicates().size < values.size).compute()
    return bool(_tied[key._name])


# Cuts by size.


def _possible_cuts(step: Any) -> dict[Any, int]:
    """Dask measures its input again as it optimises that, and cuts by the last measure."""
    return serial_sizes.possible_cuts(step.optimize(fuse=False))


def _of_cut(step: Any) -> Doubt:
    if len(cuts := _possible_cuts(step)) < 2:
        return _KNOWN
    why = "its partitions take slightly other amounts of memory there, and may be cut elsewhere"
    remedy = f"Give repartition npartitions={step.npartitions}, and not partition_size="
    unknown = PARTITIONS if len(set(cuts.values())) > 1 else ENDS
    return Doubt(Given(unknown, max(cuts.values())), f"{why}. {remedy}", step._name)


def _groups_come_sorted(step: Any, doubt: Doubt) -> bool:
    """If they do from pieces that end wherever any possible cut could, they do from every cut."""
    cut = next((x for x in step.walk() if x._name == doubt.partitioning), None)
    if cut is None or not _is_by_size(cut) or any(map(_is_origin, cut.frame.walk())):
        return False
    bounds = zip(*(splits for splits, _ in _possible_cuts(cut)), strict=True)
    pieces = math.lcm(*(n for each in bounds for n in range(min(each), max(each) + 1)))
    if pieces > _MOST_PIECES:
        return False
    finest = RepartitionToMore(cut.frame, cut.frame.npartitions * pieces)
    groups = step.substitute(cut, finest).substitute_parameters({"split_out": 1})
    with previewing("see the order of its groups"):
        return bool(new_collection(groups).index.compute().is_monotonic_increasing)

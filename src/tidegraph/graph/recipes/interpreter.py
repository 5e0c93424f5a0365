"""Run one graph's recipes in an executor. Neither dask nor numpy is imported unless they use it.

Only objects that cannot change are kept decoded between tasks. Any other literal is decoded
afresh for each use, so that a task may mutate its arguments. A function that several tasks call
counts as unchanging, like one in an imported module. A closure that only one task calls is decoded
for each run, so a rerun cannot see what the last run did to it.
"""

import functools
import marshal
import operator
import re
import sys
import threading
import types
import zlib
from collections import OrderedDict
from collections.abc import Callable, Hashable
from typing import Any, Final, NamedTuple

from tidegraph.graph import once
from tidegraph.graph.recipes import blobs, cones, deferring
from tidegraph.graph.recipes import instructions as op
from tidegraph.values import origins, randomness, streams
from tidegraph.values.codec import ATOMS, decode, recode
from tidegraph.values.generators import Unstarted

Blob = bytes | bytearray | memoryview

_CACHE_BYTES: Final = 64 << 20
_CACHE_BLOBS: Final = 256
_CACHE_OBJECTS: Final = 1 << 14
_MAPPED_BYTES: Final = 1 << 20  # a literal this large is mapped from the worker for each use

_decoding: Final = threading.local()


class RecipeError(Exception):
    """A recipe's function or literal could not be unpickled; ``__cause__`` says why."""


class Selection(NamedTuple):
    """A recipe's only use of its input is to index it."""

    function: Callable[[Any, Any], Any]
    alone: bool  # the part is the task's result, and no other code sees it


class Interpreter:
    """What an executor knows about one graph. Drop it when the graph ends.

    ``pull(blob_id)`` blocks until it can return that blob, read-only or as a private copy. Whatever
    it raises passes through ``run`` unwrapped, and may follow user code of a fused task.
    ``task()`` says which task is running. ``loaded()`` is called whenever a function or a literal
    has been unpickled, which can take any length of time, and may hold the task back.
    """

    def __init__(
        self,
        preamble: bytes,
        pull: Callable[[int], Blob],
        task: Callable[[], int],
        loaded: Callable[[], None] = lambda: None,
    ) -> None:
        self._preamble: list[bytes] = marshal.loads(preamble)
        self.members = cones.Members()
        self._pull = pull
        self._task = task
        self._loaded = loaded
        self._first_callers: dict[int, int] = {}  # of closures, by reference
        self._constants: dict[int, Any] = {}  # by reference
        self._blobs: OrderedDict[int, tuple[Any, int]] = OrderedDict()  # parsed, and their sizes
        self._cached_bytes = 0
        self._trail: deferring.Trail = []  # the fused steps that are running, or that have raised
        self._deferrer = deferring.make(self._trail)
        self._step: tuple[bytes, int] | None = None  # of a chain: its names, and which is running
        self._fused: Any = None  # the latest task and step to have run what Dask had fused
        self._groups: list[Any] = []  # of the running call's entangled literals
        self._running: tuple[list[Any], int] = [], 0  # an expression, and how many inputs it has
        self._calling: list[Any] = []  # the part of it whose function was called last
        self._origins: origins.Origins | None = None  # once a literal has had a place

    def run(self, recipe: Blob, inputs: list[Any]) -> Any:
        """Call a task with its inputs' values, in the order of its edges. Consumes ``inputs``.

        An import is given its one external input. Raises the task's own exception, or
        ``RecipeError``, whose cause should be reported with ``Stage.LOADING_RECIPE``.
        """
        deferrer = self._deferrer
        try:
            result = self._run(recipe, inputs)
            if deferrer.is_used:
                inputs.clear()  # or each would be made whole
                return deferrer.value(result)
            return result
        finally:
            if deferrer.is_used:
                deferrer.forget()

    def _run(self, recipe: Blob, inputs: list[Any]) -> Any:
        call = marshal.loads(recipe)
        if type(call) is not list:
            return self._run_form(call, inputs)
        for at in range(len(call) - 2, 0, -2):  # backwards, so that places stay valid
            place = call[at]
            if place >= 0:
                inputs.insert(place, call[at + 1])
            else:
                gathered = slice(~place, ~place + call[at + 1])
                inputs[gathered] = (self._deferrer.listed(inputs[gathered]),)
        function = self._constants.get(call[0])
        if function is None:
            function = self.shared(call[0])
        return self._deferrer.defer(function, inputs) or function(*inputs)

    def selection(self, recipe: Blob) -> Selection | None:
        """Look at a recipe that has one input. Its function is known only once it has been run."""
        match marshal.loads(recipe):
            case list([reference, 1, _]):
                alone = True
            case (op.CHAIN, (_, [first, *_])):
                selection = self.selection(first)
                return selection and selection._replace(alone=False)
            case (op.EXPRESSION, [op.CALL, [op.SHARED, reference], list([op.VARIABLE, 0]), index]):
                if not _is_literal(index):
                    return None
                alone = True
            case (op.EXPRESSION, list([op.ROUTINE, routine, list([op.VARIABLE, 0])])):
                match self._constants.get(routine) if type(routine) is int else routine:
                    case _, (list([op.CALL, [op.SHARED, reference], list([op.TAKE, 0]), _]), *_):
                        alone = False
                    case _:
                        return None
            case _:
                return None
        function = self._constants.get(reference)
        return Selection(function, alone) if function is not None and _selects(function) else None

    def is_given_only_literals(self) -> bool:
        """Whether no other call had a part in the arguments of the one that an expression makes."""
        found = []

        def is_computed(expression: Any, variables: list[bool]) -> bool:
            if type(expression) is not list or not expression:
                return False
            if (operation := expression[0]) in (op.VARIABLE, op.TAKE):
                return bool(variables[expression[1]])
            if operation == op.TOGETHER:
                return is_computed(expression[2], variables)
            parts = [is_computed(part, variables) for part in expression[1:]]
            if expression is self._calling:
                found.append(not any(parts))
            if operation == op.ROUTINE:
                routine, parts = expression[1], parts[1:]
                for step in (self._routine(routine) if type(routine) is int else routine)[1]:
                    parts.append(is_computed(step, parts))
                return parts[-1]
            return operation in (op.CALL, op.CALL_NAMED) or any(parts)

        is_computed(self._running[0], [True] * self._running[1])
        return bool(found) and all(found)

    def key(self, task: int) -> Hashable:
        """A task's key. This may pull a blob, so ask only when somebody wants to know."""
        if (member := self.members.key()) is not None and task == self._task():
            return member
        names = self._blob(blobs.names_blob_id(task), blobs.decode_names)
        key: Hashable = names[task % blobs.NAMES_PER_BLOCK]
        return key

    def lasting_key(self) -> Hashable:
        """That of the call which is running, if it would be the same in any graph. Or None."""
        if self._fused == (self._task(), self._step):
            return None
        step = self._step
        key = blobs.decode_names(step[0])[step[1]] if step else self.key(self._task())
        return None if is_chunks(key) else key

    def take_trail(self) -> bytes:
        """After ``run`` has raised: the keys of the fused steps that did, outermost first."""
        trail = [blobs.decode_names(names)[step] for names, step in self._trail]
        self._trail.clear()
        return blobs.encode_names(trail) if trail else b""

    def _run_form(self, recipe: tuple[int, Any], inputs: list[Any]) -> Any:
        form, body = recipe
        if form == op.EXPRESSION:
            self._running = body, len(inputs)
            return self._evaluate(body, inputs) if type(body) is list else body
        if form == op.REPEATING:
            return self._run(body[1], [inputs[index] for index in body[0]])
        if form == op.PROTECTED:
            with once.permitted():
                return self._run(body, inputs)
        if form == op.CONE:
            return self.members.run(body, inputs, self._run_step, self._deferrer.value)
        if form == op.CHAIN:
            return self._run_chain(body[0], body[1], inputs)
        if form == op.SIDES:
            for step, (place, side) in enumerate(body[1]):
                inputs[place] = self._run_step(body[0], step, side, [inputs[place]])
            return self._run(body[2], inputs)
        if form == op.BRANCHES:
            names, (*branches, last) = marshal.loads(zlib.decompress(body))
            inputs[:] = [self._run_step(names, *step, inputs[:]) for step in enumerate(branches)]
            return self._run(last, inputs)
        return self._run(self.copy(body), inputs)

    def _run_chain(self, names: bytes, recipes: list[bytes], inputs: list[Any]) -> Any:
        for step, recipe in enumerate(recipes[:-1]):
            inputs[:] = [self._run_step(names, step, recipe, inputs)]
        return self._run(recipes[-1], inputs)

    def _run_step(self, names: bytes, step: int, recipe: bytes, inputs: list[Any]) -> Any:
        outer, self._step = self._step, (names, step)
        self._trail.append(self._step)
        try:
            result = self._run(recipe, inputs)
            if randomness.opened or streams.watched:
                streams.settle()
        finally:
            self._step = outer
        self._trail.pop()
        self._running = [], 0  # the next may be a flat call
        return result

    def _evaluate(self, expression: list[Any], variables: list[Any]) -> Any:
        operation = expression[0]
        if operation == op.VARIABLE:
            return variables[expression[1]]
        if operation == op.SHARED:
            return self.shared(expression[1])
        if operation == op.TAKE:
            value, variables[expression[1]] = variables[expression[1]], None
            return value
        if operation == op.PICKLED:
            return self._decode(expression[1])
        if operation == op.TOGETHER:
            return self._run_together(expression[1], expression[2], variables)

        evaluate = self._evaluate
        items = [evaluate(e, variables) if type(e) is list else e for e in expression[1:]]
        if self._origins is not None and operation in (op.CALL, op.CALL_NAMED):
            self._origins.met.clear()
            self._origins.admit_undecoded(items)
            self._origins.join(items, recode)
        self._calling = expression
        if operation == op.CALL:
            function = items.pop(0)
            return self._deferrer.defer(function, items) or function(*items)
        if operation == op.ROUTINE:
            routine = items.pop(0)
            names, steps = self._routine(routine) if type(routine) is int else routine
            self._fused = self._task(), self._step
            for number, step in enumerate(steps):
                self._trail.append((names, number))
                items.append(evaluate(step, items) if type(step) is list else step)
                self._trail.pop()
            return items[-1]
        if operation == op.CALL_NAMED:
            names, function, *items = items
            split = len(items) - len(names)
            return self._deferrer.defer(function, items, names) or function(
                *items[:split], **dict(zip(names, items[split:], strict=True))
            )
        if operation == op.LIST:
            return self._deferrer.listed(items)
        if self._deferrer.is_used:
            items = list(map(self._deferrer.value, items))
        if operation == op.TUPLE:
            return tuple(items)
        if operation == op.SLICE:
            return slice(*items)
        if operation == op.PLACED:
            self._origins = origins.current
            return origins.admit(items[0], lambda: items[1])
        if operation == op.MEMBER:
            return self._groups[items[0]][items[1]]
        if operation == op.PASS_ON:
            return Unstarted(items[0]) if type(items[0]) is types.GeneratorType else items[0]
        assert operation == op.DICT, operation
        return dict(zip(items[::2], items[1::2], strict=True))

    def _run_together(self, groups: list[Any], body: list[Any], variables: list[Any]) -> Any:
        outer, self._groups = self._groups, [self._evaluate(group, []) for group in groups]
        try:
            return self._evaluate(body, variables)
        finally:
            self._groups = outer

    def _routine(self, reference: int) -> Any:
        steps = self._constants.get(reference)
        if steps is None:
            steps = self._constants[reference] = marshal.loads(self.copy(reference))
        return steps

    def shared(self, reference: int) -> Any:
        """The object behind a reference: a private copy, unless it cannot be changed."""
        value = self._constants.get(reference)
        if value is not None:
            return value
        value = self.copy(reference)
        is_data = reference & op.WHOLE == op.WHOLE and not callable(value)
        if not is_data and self._may_keep(reference, value):
            if len(self._constants) >= _CACHE_OBJECTS:
                self._constants.clear()
            self._constants[reference] = value
        return value

    def copy(self, reference: int) -> Any:
        """The object behind a reference, decoded anew."""
        return self._decode(self.encoded(reference))

    def encoded(self, reference: int) -> Any:
        page, index = reference >> op.PAGE_BITS, reference & op.WHOLE
        if index == op.WHOLE:
            return self._blob(page, _for_many_readers)
        return (self._blob(page, marshal.loads) if page else self._preamble)[index]

    def _may_keep(self, reference: int, value: Any) -> bool:
        if _is_constant(value, closures=False):
            return True
        if not _is_constant(value, closures=True):
            return False
        if len(self._first_callers) >= _CACHE_OBJECTS:
            self._first_callers.clear()
        task = self._task()
        return self._first_callers.setdefault(reference, task) != task

    def _decode(self, encoded: Blob) -> Any:
        outer, _decoding.interpreter = getattr(_decoding, "interpreter", None), self
        try:
            value = decode(encoded)
        except Exception as error:
            if outer is not None or error is getattr(_decoding, "failed_pull", None):
                raise
            raise RecipeError(f"{type(error).__name__}: {error}") from error
        finally:
            _decoding.interpreter = outer
        self._loaded()
        return value

    def _blob(self, blob_id: int, parse: Callable[[Blob], Any]) -> Any:
        if blob_id in self._blobs:
            self._blobs.move_to_end(blob_id)
            return self._blobs[blob_id][0]
        try:
            blob = self._pull(blob_id)
        except Exception as error:
            _decoding.failed_pull = error  # a system fault, which must not pass for the task's
            raise
        if parse is _for_many_readers and len(blob) >= _MAPPED_BYTES:
            return blob
        while self._blobs and (
            self._cached_bytes > _CACHE_BYTES or len(self._blobs) >= _CACHE_BLOBS
        ):
            self._cached_bytes -= self._blobs.popitem(last=False)[1][1]
        parsed = parse(blob)
        self._blobs[blob_id] = parsed, len(blob)
        self._cached_bytes += len(blob)
        return parsed


def load_shared(reference: int) -> Any:
    """Stands in pickles for an object that was sent separately."""
    return _decoding.interpreter.shared(reference)


def load_copy(reference: int, _serial: int) -> Any:
    """Stands for a closure that looks like an earlier one, but whose state is its own."""
    return _decoding.interpreter.copy(reference)


def is_chunks(key: Hashable) -> bool:
    """Whether this is a key of an array, bag or frame, which Dask may name after its reader."""
    return not isinstance(key, str) and re.search(r"[0-9a-f]{32}", str(key)) is not None


def is_private(recipe: Blob) -> bool:
    """Whether its value is known to have one reader, and not to be an output."""
    return bool(recipe[0] & op.PRIVATE)


def has_state(function: types.FunctionType) -> bool:
    """Whether calling it could change it, other than through its globals."""
    defaults = (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values())
    return bool(function.__closure__) or not ATOMS.issuperset(map(type, defaults))


def is_floxs(function: Any) -> bool:
    is_partial = type(function) is functools.partial and not function.args
    return is_partial and str(getattr(function.func, "__module__", "")).startswith("flox.")


def _selects(function: Any) -> bool:
    chunks = sys.modules.get("dask.array.chunk")
    return function is operator.getitem or function is getattr(chunks, "getitem", None)


def _is_literal(expression: Any) -> bool:
    if type(expression) is not list or expression[0] in (op.SHARED, op.PICKLED, op.SLICE):
        return True
    return expression[0] in (op.TUPLE, op.LIST) and all(map(_is_literal, expression[1:]))


def _is_constant(value: Any, closures: bool) -> bool:
    """``closures`` says whether a function with state of its own counts."""
    kind = type(value)
    if kind in ATOMS or isinstance(value, type):
        return True
    if kind is types.FunctionType:
        return closures or not has_state(value)
    if kind is tuple or kind is frozenset:
        return all(_is_constant(item, closures) for item in value)
    if kind is types.BuiltinFunctionType:  # which includes bound methods, such as ``[].pop``
        return value.__self__ is None or isinstance(value.__self__, types.ModuleType | type)
    if closures and is_floxs(value):  # whose aggregation is state of its own
        return True
    if kind is functools.partial:
        return _is_constant((value.func, value.args, *value.keywords.values()), closures)
    if kind is slice:
        return _is_constant((value.start, value.stop, value.step), closures)
    if kind.__name__ == "Compose" and kind.__module__.endswith("toolz.functoolz"):
        return _is_constant((value.first, value.funcs), closures)  # a step of an array's reduction
    if kind.__module__ == "numpy.dtypes":
        return value.names is None  # the fields of a structured type can be renamed
    return kind.__module__ == "numpy" and kind.__name__ in ("ufunc", "_ArrayFunctionDispatcher")


def _for_many_readers(blob: Blob) -> memoryview:
    return memoryview(blob).toreadonly()

"""Give tasks the analyst's own modules from their graph's image. None of them is run here.

A module is loaded when a task first imports it, and kept for later graphs that have the same image.
An own module that only tasks import is run as usual, and is kept or dropped with the image.
"""

import collections
import contextlib
import functools
import sys
import threading
import weakref
import zlib
from collections.abc import Callable, Iterable, Sequence
from importlib.machinery import ModuleSpec
from types import FunctionType, ModuleType
from typing import Any, Final, NamedTuple

from tidegraph.runtime.executor import libraries
from tidegraph.runtime.executor.own_modules import module_generators, near_modules, old_modules
from tidegraph.runtime.executor.own_modules.as_loaded import AsLoaded
from tidegraph.runtime.executor.own_modules.image_copy import ImageCopy, Pull
from tidegraph.usercode import imports
from tidegraph.usercode.environment import Environment, Image, ModuleState, unpack_preamble
from tidegraph.usercode.image_plan import SHARED_PART, Plan
from tidegraph.values import (
    classes,
    codec,
    lent_orders,
    own_definitions,
    own_records,
    roll_calls,
    scripts,
    subclass_lists,
    unsent,
)
from tidegraph.values.imaging import handles, image_logs
from tidegraph.values.imaging.image_loading import SET_UP

_KEPT: Final = 3
_UNPICKLERS: Final = frozenset({"tidegraph", "cloudpickle", "pickle", "pkgutil", "joblib"})

_Loans = dict[object, tuple[AsLoaded, ImageCopy]]  # of an image's objects, or a function's globals


class _Turn(NamedTuple):
    graph: int
    task: int
    run: int
    submission: int = 0  # among the graph's futures


class _Kept:
    """What one image has in this process."""

    def __init__(self, image: Image) -> None:
        self.image, self.names = image, set(image.names.split())
        self.copy: ImageCopy | None = None
        self.aside: dict[str, ModuleType] = {}  # while another's graph runs
        self.on_entry: list[Any] = []  # see ``handles``
        self.orders: lent_orders.Places = {}
        self.as_loaded: dict[str, AsLoaded] = {}  # by module
        self.shared: _Loans = {}  # with the script's functions, or used by unnamed ones
        self.last = _Turn(0, 0, 0)  # whose changes those may have

    def is_stale_for(self, turn: _Turn) -> bool:
        """The script may have reset its own since an earlier submission, which leaves no trace."""
        last, self.last = self.last, turn
        is_rerun = turn.task == last.task and turn.run != last.run
        is_other = is_rerun or (turn.graph, turn.submission) != (last.graph, last.submission)
        return is_other and any(x.has_changed() for x, _ in self.shared.values())


class Images:
    def __init__(self, pull: Pull, next_run: Callable[[], tuple[int, int, int]]) -> None:
        """``next_run`` gives its graph, its task and its assignment."""
        self._pull, self._next_run = pull, next_run
        self._key: object = None
        self._submissions: Sequence[int] = ()  # by task
        self.current: _Kept | None = None  # settings may hold its objects
        self._kept = weakref.WeakValueDictionary[object, _Kept]()  # an open graph holds its own
        self._recent = collections.deque[_Kept](maxlen=_KEPT)
        self._displaced: dict[str, ModuleType] = {}
        self._undo = contextlib.ExitStack()
        self._has_logs = False
        self._entered = 0  # of ``handles.on_entry``
        self._states: dict[str, ModuleState] = {}  # in place of an image, from an earlier release
        self._set_up: ImageCopy | None = None  # the last whose set-ups were called
        self._plugins: dict[str, bytes] = {}  # that a library may keep, with their image's digest
        self._searched: set[str] = set()  # modules, for those
        self._count = 0  # of all modules then
        self._lock = threading.Lock()
        self._inputs: _Loans = {}  # of the last task
        self.lent: set[str] = set()  # any reasons to call ``drop_if_changed`` before the next
        roll_calls.in_image, scripts.vet_module = self._held, self._vet
        own_definitions.running, own_records.of_image = self, self._records

    def switch(self, environment: Environment, modules: object, graph: int) -> None:
        """Call this after switching ``modules``, whose finder must come behind this one.

        The graph must then hold ``current``, since what it has unpickled belongs to that copy.
        """
        image = environment.image
        self._states = {x.name: x for x in environment.states if x.name != imports.PLUGIN}
        if self._states:
            image = Image(b"old", " ".join(self._states), is_per_graph=True)
        if sys.meta_path[0] is not self:
            sys.meta_path[:] = [self, *(x for x in sys.meta_path if x is not self)]
        self._submissions = environment.submissions and _by_task(environment.submissions)
        (self.lent.add if self._submissions else self.lent.discard)("submissions")
        key = image and self._key_of(image, modules, graph)
        if (kept := self.current) and kept.copy and kept.copy.is_spoilt:
            self.leave()
        if key == self._key:
            return
        self.leave()
        if image is None:
            return
        kept = self._kept.get(key)
        if kept is None or (kept.copy and kept.copy.is_spoilt):
            kept = self._kept[key] = _Kept(image)
            kept.last = self._turn()
        if kept in self._recent:
            self._recent.remove(kept)
        if image.digest:
            self._recent.append(kept)
        self._key, self.current = key, kept
        self._displaced = _take_out(kept.names)
        sys.modules.update(kept.aside)
        subclass_lists.image, handles.on_entry, lent_orders.current = (
            kept,
            kept.on_entry,
            kept.orders,
        )
        self._entered = 0

    def _key_of(self, image: Image, modules: object, graph: int) -> object:
        """A copy whose tables one graph has changed is left to that graph, which may return."""
        common = image.digest, image.names, modules
        is_own = image.is_per_graph or (*common, graph) in self._kept
        if (kept := self._kept.get(key := (*common, graph if is_own else None))) is None:
            return key
        last = kept.last
        if kept.is_stale_for(self._turn()) and kept.copy:
            if last.graph == graph:
                kept.copy.is_spoilt = True
                return key
            self.leave()
            kept.last, self._kept[(*common, last.graph)] = last, self._kept.pop(key)
            if kept in self._recent:
                self._recent.remove(kept)
        return key

    def _turn(self) -> _Turn:
        graph, task, run = self._next_run()
        return _Turn(graph, task, run, self._submissions[task] if self._submissions else 0)

    def forget_set_ups(self) -> None:
        self._set_up = None

    def prepare(self, after_set_ups: Callable[[], None]) -> None:
        """Once the graph's settings are in force. A set-up bears on all tasks, as serially."""
        if (kept := self.current) is None:
            return
        if kept.image.set_up and (kept.copy is None or self._set_up is not kept.copy):
            copy = self._load(names := kept.image.set_up.split())
            self._set_up = None
            hooks = [vars(copy.loaded[name])[SET_UP] for name in names]
            module_generators.set_up(hooks, [x for k, x in copy.loaded.items() if k != SHARED_PART])
            self._set_up = copy
            after_set_ups()
            kept.as_loaded.clear()
            _note_loaded(kept, copy)
        if kept.copy is not None:
            self._apply_the_rest(kept.copy)

    def leave(self) -> None:
        if (kept := self.current) is not None:
            self._search_libraries()
            kept.aside = _take_out(kept.names)
            self._undo.close()
            sys.modules.update(self._displaced)
            self._key, self.current, self._displaced, self._has_logs = None, None, {}, False
            subclass_lists.image, handles.on_entry, lent_orders.current = None, [], {}
            near_modules.lacking = []

    def is_outdated_for(self, preamble: bytes) -> bool:
        """Whether a library here may keep a module of which this graph has another image."""
        self._search_libraries()
        if not self._plugins:
            return False
        with contextlib.suppress(Exception):  # which the graph's first task will report
            if (image := unpack_preamble(preamble)[1].image) and image.digest:
                digests = map(self._plugins.get, image.names.split())
                return any(x not in (None, image.digest) for x in digests)
        return False

    def _search_libraries(self) -> None:
        """One that imports a module which is loaded already shows only by holding it."""
        kept = self.current
        if not (kept and kept.copy) or len(sys.modules) == self._count:
            return
        self._count, new = len(sys.modules), set(libraries.uninherited()) - self._searched
        self._searched |= new
        for name in filter(imports.is_library, new):
            for x in list(getattr(sys.modules.get(name), "__dict__", {}).values()):
                is_module = type(x) is ModuleType
                if is_module or type(x) is FunctionType or issubclass(type(x), type):
                    home = getattr(x, "__name__" if is_module else "__module__", "")
                    if type(home) is str and home in kept.names and not home.startswith(f"{name}."):
                        self._plugins.setdefault(home, kept.image.digest)

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        """A task's own reload runs the module, as it would serially."""
        if self.current is None or name not in self.current.names or target is not None:
            return None
        if name in self._states:
            if found := imports.found_after(self, name, path, target):
                old_modules.adapt(found, self._states[name], self._pull)
            return found
        spec = ModuleSpec(name, self)  # type: ignore[arg-type]
        if self.current.image.digest:
            own = self._copy().spec(name)
            spec.origin, spec.has_location = own.origin, own.has_location
            spec.submodule_search_locations = own.submodule_search_locations
        return spec

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, placeholder: ModuleType) -> None:
        """Python gives the importer whatever has taken the placeholder's place."""
        sys.modules.pop(name := placeholder.__name__, None)
        self._vet(name)
        copy = self._load([name])
        if _is_librarys_import():
            assert self.current is not None
            self._plugins.setdefault(name, self.current.image.digest)
        sys.modules[name] = imports.as_loaded(copy.module(name))

    def _copy(self) -> ImageCopy:
        kept = self.current
        assert kept is not None
        if not kept.image.digest:
            unsent.refuse_run(
                "a library has imported one of your modules, but this graph has none of your code "
                "and so was sent none. Name that module in a function of the graph"
            )
        with self._lock:
            kept.copy = kept.copy or ImageCopy(self._pull)
        return kept.copy

    def _load(self, names: list[str]) -> ImageCopy:
        if codec.before_lookup:  # a module may hold quantities
            codec.before_lookup(names[0], "")
        (copy := self._copy()).load(names)
        may_refuse = any(x.refusal for x in copy.plan.modules.values())
        for name, module in list(copy.loaded.items()):
            is_new = name != SHARED_PART and name not in sys.modules
            if is_new and not (may_refuse and copy.refusal(name)):
                _publish(name, module, copy)
        self._plugins |= {
            name: self.current.image.digest
            for name in copy.loaded.keys() - self._plugins.keys()
            if copy.plan.modules[name].is_plugin and self.current
        }
        if self.current is not None:
            _note_loaded(self.current, copy)
        self._apply_the_rest(copy)
        return copy

    def _apply_the_rest(self, copy: ImageCopy) -> None:
        near_modules.lacking = copy.lacking
        if copy.logs and not self._has_logs:
            self._has_logs = True
            self._undo.enter_context(image_logs.applied(copy.logs))
        if threading.current_thread() is threading.main_thread():
            while self._entered < len(handles.on_entry):
                self._entered += 1
                handles.on_entry[self._entered - 1]()

    def _vet(self, name: str) -> None:
        kept = self.current
        is_sent = kept and kept.image.digest and name in kept.names and not self._states
        if is_sent and (refusal := self._copy().refusal(name)):
            unsent.refuse_run(refusal)

    def has_module(self, name: str) -> bool:
        copy = self.current and self.current.copy
        return bool(copy and copy.plan.classes is not None and name in copy.loaded)

    def changed_by_tasks(self, module: str, names: Iterable[str]) -> dict[str, Any]:
        as_loaded = self.current and self.current.as_loaded.get(module)
        return as_loaded.changed(names) if as_loaded else {}

    def load_tables(self, part: str) -> bool:
        """Gives whether it is such a part, and will do without its module."""
        plan = self._plan()
        if will_do := plan is not None and not plan.has_orders and part in self._copy().tables:
            self._copy().load_tables(part)
        return will_do

    def _records(self, module: str) -> own_records.Records:
        copy = self._copy()
        if module not in copy.loaded and module in copy.plan.modules and not copy.refusal(module):
            own_definitions.imported(module)
        return copy.records()

    def lend(self, obj: Any, is_input: bool) -> None:
        assert self.current is not None
        loans = self._inputs if is_input else self.current.shared
        key: object = id(obj)
        named, names = {"": obj}, tuple[str, ...]([""])
        if type(obj) is FunctionType:
            named, names = obj.__globals__, unsent.names_in(obj.__code__).used
            key = id(named), names
        if key not in loans:
            loans[key] = AsLoaded(named, names, only=True), self._copy()
        if is_input:
            self.lent.add("inputs")

    def drop_if_changed(self) -> bool:
        """Whether a task has changed something that it was lent, and the next must not see."""
        changed = [copy for as_lent, copy in self._inputs.values() if as_lent.has_changed()]
        self._inputs.clear()
        self.lent.discard("inputs")
        kept = self.current
        if kept and kept.copy and kept.last.graph == self._next_run()[0]:  # or see ``switch``
            changed += [kept.copy] * kept.is_stale_for(self._turn())
        for copy in changed:
            copy.is_spoilt = True
        return bool(changed)

    def _plan(self) -> Plan | None:
        is_sent = self.current and self.current.image.digest and not self._states
        return self._copy().plan if is_sent else None

    def file_of(self, module: str) -> str:
        plan = self._plan()
        return plan.modules[module].version if plan and module in plan.modules else ""

    def class_with(self, tracker: str) -> type | None:
        if (plan := self._plan()) is None or (place := (plan.classes or {}).get(tracker)) is None:
            return None
        found = self._held(*place)
        if found is None:
            found = own_definitions.held(*place)
        return found if issubclass(type(found), type) else None

    def _held(self, part: str, index: int) -> Any:
        return self.current and self.current.copy and self.current.copy.held(part, index)


@functools.lru_cache(maxsize=8)
def _by_task(submissions: bytes) -> Sequence[int]:
    return memoryview(zlib.decompress(submissions)).cast("Q")


def _note_loaded(kept: _Kept, copy: ImageCopy) -> None:
    for name in copy.loaded.keys() - kept.as_loaded.keys():
        named = ModuleType.__getattribute__(copy.loaded[name], "__dict__")
        kept.as_loaded[name] = AsLoaded(named, copy.plan.modules[name].inner_names)
    for tracker, place in (copy.plan.classes or {}).items():
        if issubclass(type(kind := copy.held(*place)), type):
            classes.note_of_image(kind, tracker)


def _publish(name: str, module: ModuleType, copy: ImageCopy) -> None:
    sys.modules[name] = imports.as_loaded(module)
    above, _, last = name.rpartition(".")
    if above in copy.loaded and last in copy.plan.modules[above].children:
        vars(copy.loaded[above])[last] = sys.modules[name]


def _take_out(names: set[str]) -> dict[str, ModuleType]:
    """These modules, with what is below them and the own ones, which may hold any."""
    own = imports.own_modules(libraries.uninherited())
    tops = {name.partition(".")[0] for name in (*names, *own)}
    prefixes = tuple(x for x in tops if x in sys.modules)
    below = [x for x in list(sys.modules) if x.startswith(prefixes) and x.partition(".")[0] in tops]
    found = [x for x in below if x in names or not imports.is_library(x)]
    return {name: sys.modules.pop(name) for name in found}


def _is_librarys_import() -> bool:
    frame: Any = sys._getframe(2)
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] == "importlib":
        frame = frame.f_back
    name = str(frame and frame.f_globals.get("__name__"))
    return imports.is_library(name) and name.partition(".")[0] not in _UNPICKLERS

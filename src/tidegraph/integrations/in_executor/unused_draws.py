"""Some of scikit-learn's models draw a seed from ``numpy.random`` even when they will not use it.

Such a draw repeats no numbers, so any number of tasks may make it: see ``values.streams``.
SciPy's Sobol and Halton samplers are the reverse. They go on by a count, and leave their generator
as it is, so each sample is taken for a draw from that.
"""

import functools
import inspect
import sys
from collections.abc import Callable
from typing import Any, Final

from tidegraph.library_hooks import Hooks
from tidegraph.values import streams

_EVERY_TASK: Final = -1
_DESCENTS: Final = (
    *("enet_coordinate_descent", "enet_coordinate_descent_gram", "enet_coordinate_descent_sparse"),
    *("enet_coordinate_descent_multi_task", "sparse_enet_coordinate_descent"),
)
_MOST_UNSPLIT, _MOST_UNSAMPLED = 10_000, 200_000  # rows, for boosting


def install(claim: Callable[[str, bytes, int], bool]) -> None:
    streams.share = lambda scope, state: claim(scope, state, _EVERY_TASK)
    _hooks.activate(True)
    _diverted.activate(True)


def _shared() -> Any:
    return sys.modules["numpy.random.mtrand"]._rand


@functools.cache
def _dropping(kind: Any) -> Any:
    def randint(self: Any, *args: Any, **named: Any) -> Any:
        with streams.unused_draws():
            return kind.randint(self, *args, **named)

    return type(kind.__name__, (kind,), {"randint": randint})


def _for_unused_seeds() -> Any:
    """It moves the shared generator on as a serial run does. Only its integers are excused."""
    return _dropping(_shared().__class__)(_shared()._bit_generator)


def _fitting(is_random: Callable[..., bool]) -> Any:
    def fit(original: Any, model: Any, *args: Any, **named: Any) -> Any:
        if (
            not streams.watched
            or model.random_state is not None
            or is_random(model, *args, **named)
        ):
            return original(model, *args, **named)
        model.random_state = _for_unused_seeds()
        try:
            return original(model, *args, **named)
        finally:
            model.random_state = None

    return fit


def _estimates_chances(model: Any, *_: Any, **__: Any) -> bool:
    return getattr(model, "probability", False) not in (False, "deprecated")


def _samples(model: Any, X: Any = None, *_: Any, **__: Any) -> bool:
    most = {"auto": _MOST_UNSPLIT, False: _MOST_UNSAMPLED}.get(model.early_stopping, 0)
    is_small = hasattr(X, "__len__") and not hasattr(X, "nnz") and len(X) <= most
    return not is_small or model.warm_start or model.max_features != 1


def _descend(original: Any, *args: Any, **named: Any) -> Any:
    """Each takes ``rng`` and then ``random``, by name or by place."""
    if streams.watched:
        at = next((at for at, x in enumerate(args) if x is _shared()), None)
        if named.get("rng") is _shared() and not named.get("random"):
            named["rng"] = _for_unused_seeds()
        elif at is not None and not (named.get("random") or any(args[at + 1 : at + 2])):
            args = *args[:at], _for_unused_seeds(), *args[at + 1 :]
    return original(*args, **named)


def _solve_linear(original: Any, *args: Any, **named: Any) -> Any:
    """Only liblinear's Newton solvers never shuffle."""
    if not streams.watched:
        return original(*args, **named)
    given = (bound := inspect.signature(original).bind(*args, **named)).arguments
    is_newtons = given["penalty"] == "l2" and not given["dual"]
    is_unseeded = given.get("random_state") in (None, _shared())
    if is_newtons and is_unseeded and given.get("multi_class", "ovr") == "ovr":
        given["random_state"] = _for_unused_seeds()
    return original(*bound.args, **bound.kwargs)


def _sample(original: Any, sampler: Any, *args: Any, **named: Any) -> Any:
    streams.note_use(sampler.rng)
    return original(sampler, *args, **named)


_hooks: Final = Hooks(
    {
        "scipy.stats._qmc": {"QMCEngine.random": _sample},
        "sklearn.ensemble._hist_gradient_boosting.gradient_boosting": {
            "BaseHistGradientBoosting.fit": _fitting(_samples)
        },
        "sklearn.linear_model._cd_fast": dict.fromkeys(_DESCENTS, _descend),
        "sklearn.svm._base": {"BaseLibSVM.fit": _fitting(_estimates_chances)},
    },
    everywhere=False,
)
_diverted: Final = Hooks({"sklearn.svm._base": {"_fit_liblinear": _solve_linear}}, diverts=True)

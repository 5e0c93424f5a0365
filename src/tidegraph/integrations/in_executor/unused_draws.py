"""Some of scikit-learn's models draw a seed from ``numpy.random`` even when they will not use it.

Such a draw repeats no numbers, so any number of tasks may make it: see ``values.streams``.
SciPy's Sobol and Halton samplers are the reverse. They go on by a count, and leave their generator
as it is, so each sample is taken for a draw from that.
"""

from collections.abc import Callable
from typing import Any, Final

from tidegraph.library_hooks import Hooks
from tidegraph.values import streams

_EVERY_TASK: Final = -1


def install(claim: Callable[[str, bytes, int], bool]) -> None:
    streams.share = lambda scope, state: claim(scope, state, _EVERY_TASK)
    _hooks.activate(True)


def _fit(original: Any, model: Any, *args: Any, **named: Any) -> Any:
    is_random = (
        getattr(model, "probability", False) not in (False, "deprecated")
        or getattr(model, "selection", "cyclic") != "cyclic"
    )
    if is_random or getattr(model, "random_state", None) is not None:
        return original(model, *args, **named)
    with streams.unused_draw():
        return original(model, *args, **named)


def _sample(original: Any, sampler: Any, *args: Any, **named: Any) -> Any:
    streams.note_use(sampler.rng)
    return original(sampler, *args, **named)


_hooks: Final = Hooks(
    {
        "scipy.stats._qmc": {"QMCEngine.random": _sample},
        "sklearn.svm._base": {"BaseLibSVM.fit": _fit},
        "sklearn.linear_model._coordinate_descent": {"ElasticNet.fit": _fit},
    },
    everywhere=False,
)

"""An ensemble's members all draw the same points from one of SciPy's Sobol or Halton samplers.

No error says so, though the same program with LatinHypercube is refused.
Promises: P31, P1. If several tasks draw from copies of one generator, all but one raise.
Cause: only NumPy's and Python's generators are watched. These samplers use theirs once, to scramble,
and then advance by their own count, num_generated.
Rule: watch a scipy.stats.qmc.QMCEngine as a generator, by that count.
Control: each member makes its own sampler.
"""

import kit

SCRIPT = """
import dask
from scipy.stats import qmc
if client is None:
    dask.config.set(scheduler="sync")

def member(number, sampler):
    return tuple((type(sampler)(2, seed=number) if CONTROL else sampler).random(4).ravel())

def distinct_members(sampler):
    return len(set(dask.compute(*[dask.delayed(member)(n, sampler) for n in range(8)])))

for kind in qmc.LatinHypercube, qmc.Sobol, qmc.Halton:
    say(kind.__name__, distinct_members, kind(2, seed=0))
"""

try:
    kit.compare({}, SCRIPT, allowed=lambda came: "same numbers" in came)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise

"""The simulator's large mode: production cores, a thousand workers, and links that cost time.

It measures the work done and checks the final answers, but audits nothing on the way.
``python -m tidegraph.sim.large --help`` lists the scenarios.
"""

from tidegraph.sim.large.run import Report, simulate
from tidegraph.sim.large.scenarios import SCENARIOS
from tidegraph.sim.large.world import Scenario

__all__ = ["SCENARIOS", "Report", "Scenario", "simulate"]

"""Each core's process together with the record that its instructions are judged by."""

from tidegraph.sim.checks.conduct import Conduct
from tidegraph.sim.checks.witness import Witness
from tidegraph.sim.model.nodes import SchedulerNode, WorkerNode
from tidegraph.sim.model.timeline import NEVER


class JudgedScheduler(SchedulerNode):
    witness: Witness
    restarts = 0
    lost_suffixes = 0  # those from a log that lacked its last steps, which may have freed values

    def losses(self, graph: int) -> float:
        """The most times that one of its values can have been lost. Rollbacks end with them."""
        if self.world.copies_spoilt:
            return NEVER
        # A dead worker's copies can be written off before its death is known, on a peer's word.
        unnoticed = [w for w in self.members() if w.id in self.witness.accused and not w.alive]
        deaths = len(self.workers) - len(self.ledgers) + len(unnoticed)
        own = self.witness.histories[graph].lost_units
        return deaths + own + self.witness.write_offs + self.lost_suffixes


class JudgedWorker(WorkerNode):
    conduct: Conduct

"""A whole cluster in one process, under virtual time.

Nothing happens except inside ``run_for``, so a script can take turns with it::

    world = World(Conditions())
    w1 = world.add_worker(Machine("w1", "host1"))
    job = world.add_client().submit(plan)
    w1.up.hold()                # likewise ``down``; then ``deliver`` or ``release``
    world.run_for(0.1)
    w1.executors[0].finish()    # a task whose ``seconds`` are infinite ends only like this
    w1.kill()                   # or ``freeze``, ``drain``, ``drop_link``
    settle(world)               # see ``liveness``

Whatever is wrong raises ``Violation``, or the core's own exception.
"""

from tidegraph.sim.checks.oracle import Oracle
from tidegraph.sim.cluster.client import Client
from tidegraph.sim.cluster.scheduler import Scheduler
from tidegraph.sim.cluster.worker import Worker
from tidegraph.sim.model.driver import Driver
from tidegraph.sim.model.environment import Conditions, Environment, Observer
from tidegraph.sim.model.network import Network
from tidegraph.sim.model.nodes import Machine


class World(Environment):
    def __init__(
        self, conditions: Conditions, seed: int = 0, observer: Observer | None = None
    ) -> None:
        super().__init__(conditions, seed, observer)
        self.network = Network(self)
        self.oracle = Oracle()
        self.scheduler = Scheduler(self, self.oracle)
        self.drivers: list[Driver] = [self.scheduler]  # living or not
        self.workers: dict[str, Worker] = {}  # the latest incarnation of each machine
        self.clients: list[Client] = []  # of the scheduler's current epoch

    def add_worker(self, machine: Machine) -> Worker:
        worker = self.workers[machine.name] = Worker(
            self, machine, self.scheduler, self.network, self.add_worker
        )
        self.drivers.append(worker)
        return worker

    def add_client(self, user: str = "user", weight: float = 1.0) -> Client:
        self.clients.append(Client(self.scheduler, self.network, self.oracle, user, weight))
        return self.clients[-1]

    def restart_scheduler(self) -> None:
        """Workers join the new epoch as they notice, and clients lose their graphs."""
        self.scheduler.crash()
        self.clients = []
        self.scheduler = Scheduler(self, self.oracle)
        self.drivers.append(self.scheduler)

    def living_workers(self) -> list[Worker]:
        return [worker for worker in self.workers.values() if worker.alive]

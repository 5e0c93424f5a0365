"""The production cores in one process, under virtual time, among modelled drivers and clients.

``simulate`` runs seeds and ``describe`` reports on them. Underneath:

* ``world`` holds a cluster that a script or a seed can drive, on a ``timeline``.
* ``scheduler``, ``worker`` (with ``executor`` and ``store``), ``client`` and ``network`` model
  what surrounds the cores, and object to any instruction that breaks its contract.
* ``workload``, ``shapes`` and ``faults`` make up a ``run`` from a seed; ``plans`` are its graphs.
* ``oracle`` checks promises 1 and 2; ``driver``, ``ledger`` and ``forgery`` promise 3; and
  ``liveness`` promise 4. ``moves`` and the two audits check the cores from the inside.
* ``soak`` runs many seeds; ``report`` says what they reached, and ``trace`` how one failed.
* ``scenario`` plays the scripted races in the repository's ``scenarios/`` folder.
"""

from tidegraph.sim.report import describe
from tidegraph.sim.run import Results
from tidegraph.sim.soak import simulate

__all__ = ["Results", "describe", "simulate"]

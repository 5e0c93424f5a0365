"""The production cores in one process, under virtual time, among modelled drivers and clients.

``simulate`` runs seeds and ``describe`` reports on them. Underneath:

* ``model`` has the parts: virtual time, graphs, disks, the network, and each process's state.
* ``checks`` judges the cores: answers (``oracle``), errors (``failures``), instructions
  (``witness``, ``conduct``), what is left undone (``deadlines``) and internal state (the audits).
* ``cluster`` joins the two into a ``World`` that a script or a seed can drive.
* ``generate`` draws workloads and faults for a ``run``; ``scenario`` plays scripted races.
* ``soak`` runs many seeds; ``report`` says what they reached, and ``trace`` how one failed.
* ``explore`` is a model checker, which tries every order of events in a tiny cluster.

Each of these imports only from those above it in the list.
"""

from tidegraph.sim.report import describe
from tidegraph.sim.run import Results
from tidegraph.sim.soak import simulate

__all__ = ["Results", "describe", "simulate"]

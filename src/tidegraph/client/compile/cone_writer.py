"""Write the recipes of cones: see ``graph.recipes.cones``."""

import marshal
import zlib
from typing import Final

import numpy as np

from tidegraph.client.compile.chain_writer import ChainWriter, whole_rows
from tidegraph.client.compile.cones import Cones
from tidegraph.client.compile.recipe_writer import MARSHAL
from tidegraph.graph.edges import Edges, Indexes, taken
from tidegraph.graph.order.streaming import Mask
from tidegraph.graph.recipes import instructions as op
from tidegraph.graph.recipes.blobs import encode_names
from tidegraph.graph.recipes.cones import Cone
from tidegraph.integrations.dask.layers.chains import Chains

_MOST_MEMBERS: Final = 8192  # in a batch, so that workers are not kept waiting for it


class ConeWriter(ChainWriter):
    def __init__(
        self, chains: Chains, protected: set[int], private: Mask, cones: Cones, edges: Edges
    ) -> None:
        """``edges`` are those among the new tasks."""
        super().__init__(chains, protected, private)
        self._cones, self._edges = cones, edges
        former, task, members = cones.edges, cones.task, cones.members
        self._task_of = np.zeros(len(private), np.int32)
        self._task_of[cones.nodes] = task
        self._is_result = former.leave(task)
        self._results = members.keeping(self._is_result[members.inputs])
        # Of each former task: its place among its task's members, and among its results.
        self._ranks, self._parts = np.zeros((2, len(task)), np.int32)
        self._ranks[members.inputs] = members.places()
        self._parts[self._results.inputs] = self._results.places()

    def write(self, nodes: Indexes) -> list[bytes]:
        cones, tasks = self._cones, self._task_of[nodes].astype(np.int64)
        tasks = tasks[: 1 + cones.members.counts[tasks].cumsum().searchsorted(_MOST_MEMBERS)]
        members = cones.members.of_each(tasks)
        texts, count = whole_rows(super().write, cones.nodes[members.inputs], members.bounds)
        recipes = [texts[start] for start in members.bounds[:count].tolist()]
        given = self._edges.of_each(tasks[:count])
        reads_tuple = given.keeping(self._results.counts[given.inputs] > 1).counts > 0
        rows = ((members.counts[:count] > 1) | reads_tuple).nonzero()[0]
        if len(rows):
            own = Edges(members.bounds, np.arange(len(texts))).of_each(rows).inputs
            packed = self._packed(tasks[rows], taken(texts, own))
            for row, recipe in zip(rows.tolist(), packed, strict=True):
                recipes[row] = self.fitted(marshal.dumps((op.CONE, recipe), MARSHAL))
        return recipes

    def _packed(self, tasks: Indexes, texts: list[bytes]) -> list[bytes]:
        """``texts`` are the recipes of these tasks' members."""
        cones = self._cones
        members, given = cones.members.of_each(tasks), self._edges.of_each(tasks)
        read = cones.edges.of_each(members.inputs)
        widths = self._results.counts[given.inputs]
        counts = np.where(cones.is_load[members.inputs], -read.counts, read.counts)
        columns = widths, counts, self._steps(tasks, members, given, read)
        widths_of, counts_of, steps_of = (column.astype(np.intc) for column in columns)
        keys, packed = taken(self._scan.keys, cones.nodes[members.inputs]), []
        at, given_at, read_at = (
            x.tolist() for x in (members.bounds, given.bounds, read.bounds[members.bounds])
        )
        for row, results in enumerate(self._results.counts[tasks].tolist()):
            own = slice(at[row], at[row + 1])
            names, recipes, own_counts = keys[own], texts[own], counts_of[own].tobytes()
            steps = steps_of[read_at[row] : read_at[row + 1]].tobytes()
            if results > 1:
                gathered = [op.TUPLE, *([op.VARIABLE, part] for part in range(results))]
                recipes.append(marshal.dumps((op.EXPRESSION, gathered), MARSHAL))
                back = self._ranks[self._results.of(tasks[row])] - len(names)
                own_counts += np.intc(results).tobytes()
                steps += back.astype(np.intc).tobytes()
                names.append(names[-1])
            own_widths = widths_of[given_at[row] : given_at[row + 1]].tobytes()
            cone = Cone(encode_names(names), recipes, own_widths, own_counts, steps)
            packed.append(zlib.compress(marshal.dumps(tuple(cone), MARSHAL), 1))
        return packed

    def _steps(self, tasks: Indexes, members: Edges, given: Edges, read: Edges) -> Indexes:
        """That column of a ``Cone``, for all these tasks."""
        readers, sources = members.inputs[read.readers()], read.inputs
        rows, makers = members.readers()[read.readers()], self._cones.task[sources]
        places = self._ranks[sources].astype(np.int64)  # from the first member's. Inputs are below
        is_outer = makers != tasks[rows]
        pairs = given.readers() << 32 | given.inputs
        order = pairs.argsort()
        found = order[pairs[order].searchsorted(rows[is_outer] << 32 | makers[is_outer])]
        starts = np.concatenate(([0], self._results.counts[given.inputs].cumsum()))
        below = starts[found] - starts[given.bounds[rows[is_outer] + 1]]
        places[is_outer] = below + self._parts[sources[is_outer]]
        steps: Indexes = self._ranks[readers] - places
        lasts = len(steps) - 1 - np.unique((rows << 32 | sources)[::-1], return_index=True)[1]
        steps[lasts[is_outer[lasts] | ~self._is_result[sources[lasts]]]] *= -1
        return steps

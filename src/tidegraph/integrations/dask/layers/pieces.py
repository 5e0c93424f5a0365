"""Choose the pieces of a rechunk that their readers should cut for themselves.

To subtract monthly means, Dask cuts each chunk into days. As tasks, those are a second copy of the
data, in many small values. A reader that is given the whole chunk needs neither task nor value.
A reduction of those days can go further, and make the few that it combines in one task.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from tidegraph.graph.edges import Edges, Indexes

_FEWEST: Final = 3  # pieces of a chunk. Of two, one may be a sliver that a neighbour needs
_AT_HAND: Final = 4  # chunks that were used last, which a worker will still have in memory
_MOST_VISITS: Final = 2  # to a chunk, each of which may read all of it back from disk
_MOST_BRANCHES: Final = 4  # of a task, whose steps could have run side by side
_FEWEST_BRANCHED: Final = 2048  # tasks, so that a large cluster still has work for its slots


def best_cut_late(
    edges: Edges, pieces: Indexes, totals: Indexes, hosts: NDArray[np.bool_]
) -> Indexes:
    """Of these ordered tasks, each with one input and one reader, which must be among ``hosts``.

    ``totals`` says into how many pieces each task's value is cut. All of those are chosen or none,
    so that no byte is held which would otherwise have been dropped.
    """
    reader_of = np.zeros(len(edges), np.int64)
    reader_of[edges.inputs] = edges.readers()
    pieces = pieces[reader_of[pieces].argsort(kind="stable")]
    readers, chunks = reader_of[pieces], edges.inputs[edges.bounds[pieces]]

    # A reader of several pieces would need several whole chunks, and its inputs must be distinct.
    fits = hosts[readers] & (np.bincount(readers)[readers] == 1)
    read = edges.of_each(readers[fits])
    fits[fits.nonzero()[0][read.readers()[read.inputs == chunks[fits].repeat(read.counts)]]] = False
    chosen = (np.bincount(chunks[fits], minlength=len(edges)) == totals) & (totals >= _FEWEST)
    chosen &= _visits(chunks, len(edges)) <= _MOST_VISITS
    chosen &= totals <= np.count_nonzero(chosen)  # a few chunks are cut to spread them over workers
    return pieces.compress(chosen[chunks])


def best_branched(edges: Edges, hosts: NDArray[np.bool_], cutters: NDArray[np.bool_]) -> Indexes:
    """The ``hosts`` whose inputs are a few of the ``cutters``, which all read the same values."""
    tasks = (hosts & (edges.counts > 1) & (edges.counts <= _MOST_BRANCHES)).nonzero()[0]
    read = edges.of_each(tasks)
    owners, branches = read.readers(), read.inputs
    firsts = branches[read.bounds[owners]]
    fits = cutters[branches] & (edges.counts[branches] == edges.counts[firsts])
    own, models = edges.of_each(branches[fits]), edges.of_each(firsts[fits])
    fits[fits.nonzero()[0][own.readers()[own.inputs != models.inputs]]] = False
    tasks = np.delete(tasks, owners[~fits])
    return tasks if len(tasks) >= _FEWEST_BRANCHED else tasks[:0]


def _visits(chunks: Indexes, count: int) -> Indexes:
    """How often each chunk comes up in this sequence when it is no longer at hand."""
    runs = chunks[np.diff(chunks, prepend=-1) != 0]
    turns = runs.argsort(kind="stable")
    runs = runs[turns]
    is_new = (np.diff(runs, prepend=-1) != 0) | (np.diff(turns, prepend=0) > _AT_HAND)
    return np.bincount(runs[is_new], minlength=count)

"""Every small write, divided into whole cells and a fringe, has the effect of an assignment."""

import itertools

import numpy as np
import pytest

from tidegraph.integrations.writers.zarr.zarr_cells import Place, join_fringes, write_covered


def every_range(size):
    bounds = itertools.combinations_with_replacement(range(size + 1), 2)
    return [range(start, stop, step) for start, stop in bounds for step in range(1, size + 1)]


@pytest.mark.parametrize("shape", [(8,), (4, 3)], ids=str)
def test_every_region_with_every_shape_of_cell(shape):
    before = np.arange(np.prod(shape)).reshape(shape)
    for cell_shape in itertools.product(*(range(1, size + 2) for size in shape)):
        for picks in itertools.product(*map(set, map(every_range, shape))):
            index = tuple(slice(along.start, along.stop, along.step) for along in picks)
            array, expected, chunk = before.copy(), before.copy(), -1 - before[index]
            expected[index] = chunk
            place = Place(picks, (), cell_shape, shape)
            fringe = write_covered(chunk, array, place)
            touched = {tuple(at // cell_shape) for at in np.argwhere(expected < 0)}
            whole = {tuple(at // cell_shape) for at in np.argwhere(array < 0)}
            assert whole.isdisjoint(fringe) and whole | fringe.keys() == touched, place
            join_fringes(array, place, list(fringe), fringe)
            assert (array == expected).all(), place

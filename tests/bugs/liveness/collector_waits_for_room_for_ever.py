"""As ``remaking_persisted_data_bounces_for_ever``, for a detached job's result that no disk keeps.

Its collector waits for ever, with no error. With --control the spill disks have room.
"""

import dask
import numpy as np
from kit import main
from remaking_persisted_data_bounces_for_ever import check


def detached(ada, inputs):
    work = dask.delayed(lambda a, b: np.full(100_000, a @ b))(*inputs)
    (job := ada.submit(work, detach=True)).wait()
    return lambda: (ada.job(job.id).result()[0],)


main(lambda: check(detached, ["--no-state"]))

"""``client.job(id)`` puts an old copy of a class of the notebook in the place of the current one.

Its attributes go back to what they were at submission, and its methods stop seeing the notebook's
globals. Everything computed afterwards, here or on the cluster, silently uses the old values.
With --control the result is taken from the first handle.
"""

from kit import CONTROL, main_with_exit_hooks

import dask.array as da

from tidegraph import Client

GAIN = 1


class Settings:
    threshold = 1

    def limit(self):
        return GAIN * self.threshold


def check():
    global GAIN
    with Client(n_workers=1, dashboard_address=None) as client:
        job = client.submit({"settings": Settings(), "sum": da.ones(4).sum()}, detach=True)
        job.result(60)
        Settings.threshold, GAIN = 5, 7
        if Settings().limit() != 35:
            raise RuntimeError("the class was changed too early")
        (job if CONTROL else client.job(job.id)).result(60)
        got = Settings.threshold, Settings().limit(), client.submit(Settings().limit).result(60)
    return [] if got == (5, 35, 35) else [f"(threshold, here, on the cluster) = {got}, not (5, 35, 35)"]


if __name__ == "__main__":
    main_with_exit_hooks(check)

"""What the state's writer is given in place of threads and syncs. Its files are real."""

import os
import random
from concurrent.futures import Future
from pathlib import Path

from tidegraph.eventlog import snapshots
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.state.folder import StateFolder

CALL_SECONDS = 1e-4, 0.002, 0.02
LONGEST_SYNC = 6 * max(CALL_SECONDS)  # behind another, and the calls that begin a new log


class StateDisk:
    def __init__(self, net, patch, synced):
        self._locked = []
        rng, free_at = random.Random(net.rng.random()), {}
        try_lock, start = StateFolder.try_lock, snapshots.start

        def submit(pool, call, *arguments):
            """A pool's calls are made in order, by the process that asked, a little later."""

            def make_call():
                if future.set_running_or_notify_cancel():
                    try:
                        future.set_result(call(*arguments))
                    except Exception as error:
                        future.set_exception(error)

            future = Future()
            free_at[pool] = max(free_at.get(pool, 0), net.time()) + rng.choice(CALL_SECONDS)
            net.call_at(free_at[pool], make_call)
            return future

        def sync(file):
            if Path(f"/proc/self/fd/{file}").readlink().name.startswith("log-"):
                synced()

        def locking(folder):
            self._locked.append(folder)
            return try_lock(folder)

        def snapshot_at_once(*arguments):
            """Or its child, on the real clock, would race with a successor."""
            os.waitid(os.P_PID, child := start(*arguments), os.WEXITED | os.WNOWAIT)
            return child

        patch.setattr(DaemonPool, "submit", submit)
        patch.setattr(StateFolder, "try_lock", locking)
        patch.setattr(StateFolder, "_beat", lambda _: None)
        patch.setattr(snapshots, "start", snapshot_at_once)
        patch.setattr(os, "fdatasync", sync)

    def release_lock(self):
        """As the kernel does when a process ends."""
        while self._locked:
            self._locked.pop().unlock()

"""``Future.cancel`` returns while the scheduler is away, and the clean-up deletes a later write.

The call can clean up only once the scheduler is back. The control cancels before the restart.
"""

import time
from pathlib import Path

from kit import CONTROL, Background, until
from kit.writers import Cluster, main


def convert(out):
    try:
        out.touch()
        time.sleep(8)
    finally:
        out.unlink()
        out.with_name("ended").mkdir()


def check(folder):
    def do_without():
        future.cancel()
        out.write_text("the script's own")

    with Cluster(folder, 1, slots=2) as cluster, cluster.client() as client:
        future = client.submit(convert, out := Path(folder, "out"))
        until(out.exists)
        client.submit({"a": 1}, ["a"], detach=True).result()  # so the state is on disk
        if CONTROL:
            future.cancel()
        cluster.kill(cluster.scheduler)
        time.sleep(1)
        (script := Background(do_without)).wait(3)
        cluster.start_scheduler()
        until(lambda: script.wait(1) and Path(folder, "ended").exists(), 40)
        return not (script.error or out.exists()) and "a write that had returned is gone"


main(check)

"""``cancel`` waits for the scheduler of a local cluster that the script itself has closed.

In the control it comes before the closing.
"""

import tempfile
import time
from pathlib import Path

from kit import CONTROL, Background, main, until

from tidegraph import Client, LocalCluster


def check():
    with tempfile.TemporaryDirectory() as folder:
        began = Path(folder, "began")
        with LocalCluster(1, dashboard_address=None) as cluster:
            future = Client(cluster).submit(lambda: (began.touch(), time.sleep(4)))
            until(began.exists, 90, "the call")
            if CONTROL:
                future.cancel()
        return not (cancelling := Background(future.cancel)).wait(10) and f"cancel: {cancelling}"


main(check)

"""After one Ctrl-C during `to_zarr(mode="w")`, every later write of that store by the process hangs, silently.

The interrupt lands in `Claims.let_go`, before `_held.discard`. It is a race, so a script that saves in a loop
is interrupted up to some thousands of times, once for each loop. The control sends no signal.
"""

import os
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
import warnings

import dask.array as da
import writers_kit as kit

SECONDS = 40


def script(file, path):
    from tidegraph import Client

    warnings.simplefilter("ignore")
    signal.signal(signal.SIGINT, signal.default_int_handler)
    client = Client(file, progress=False)  # noqa: F841

    def save():
        da.ones(3).to_zarr(path, mode="w", compute=False)

    save()
    end, count = time.monotonic() + SECONDS, 0
    while time.monotonic() < end:
        count, where, until = count + 1, "", time.monotonic() + 1
        try:
            print("go", flush=True)
            while time.monotonic() < until:
                save()
        except BaseException:
            where = traceback.format_exc(-6)
        (thread := threading.Thread(target=save, daemon=True)).start()
        thread.join(10)
        if thread.is_alive():
            stack = traceback.extract_stack(sys._current_frames()[thread.ident])
            at = [x for x in stack if "threading" not in x.filename][-1]
            if "/tidegraph/" in at.filename:
                print(f"after interrupt {count}, the next write hangs at {at.filename}:{at.lineno}", flush=True)
                print(where, file=sys.stderr)
                os._exit(0)
            print(count, where, *traceback.format_stack(sys._current_frames()[thread.ident])[-6:], file=sys.stderr)
            os._exit(2)
    os._exit(0)


def check(folder):
    with kit.Cluster(folder, 1, lease=3) as cluster:
        command = [sys.executable, __file__, "--script", cluster.file, f"{folder}/a.zarr"]
        child = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        try:
            for line in child.stdout:
                if line != "go\n":
                    return line.strip()
                time.sleep(random.uniform(0.005, 0.04))
                if not kit.CONTROL:
                    child.send_signal(signal.SIGINT)
            if child.wait():
                raise kit.HarnessError("the script failed")
        finally:
            child.kill()


if __name__ == "__main__":
    script(*sys.argv[2:]) if "--script" in sys.argv else kit.main(check)

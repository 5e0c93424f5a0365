"""A backup that is tried at other paths deletes the original's datasets in --checkpoint-bucket.

Promises: P82, P118, and operating.md on trying a backup, which says to copy "any state, mirror or
checkpoint folder", and that the copy leaves its original alone. This is what is left of J411.

Trigger: last night's backup is started at another path with the cluster's usual settings. It says
that it is a copy, and nobody uses it. The original's workers have been drained to the bucket.
--control starts the copy with no bucket.

Cause: the copy has the original's keys, and so its prefix in the bucket. `Sweeper` deletes the packs
of every graph that the copy does not know, whatever `relocation` has found.
"""

import os
import shutil
import subprocess
import sys
import time

from kit import CONTROL, Cluster, free_port, said, until, verdict

PUBLISH = """
    import os, dask
    from tidegraph import Client

    with Client(progress=False) as client:
        client.publish_dataset(x=dask.delayed(os.urandom)(100_000).persist())
"""
READ = """
    from tidegraph import Client

    with Client(progress=False) as client:
        try:
            print("CAME", client.get_dataset("x").compute()[:8].hex())
        except Exception as error:
            print("CAME", type(error).__name__, str(error).splitlines()[0])
"""


def main():
    with Cluster("--lease", "5") as c:
        port, bucket = free_port(), ["--checkpoint-bucket", "s3://lab/checkpoints"]
        os.environ["FSSPEC_S3_ENDPOINT_URL"] = f"http://127.0.0.1:{port}"
        os.environ.update(FSSPEC_S3_KEY="any", FSSPEC_S3_SECRET="any")
        c.launch("s3", [sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", port])
        make = [sys.executable, "-c", "import fsspec; fsspec.filesystem('s3').mkdir('lab')"]
        until(lambda: not subprocess.run(make, capture_output=True).returncode, 60, "the bucket")
        c.start_scheduler(*bucket)
        c.start_workers(1, "--drain-grace", "6")
        (trial := c.root / "trial").mkdir()
        subprocess.run(["cp", "-a", c.lab, trial], check=True)
        c.script(PUBLISH)
        wanted = said(c.script(READ, name="read"), "CAME")
        time.sleep(3)
        c.drain_all()
        c.stop_scheduler()

        file, c.file = c.file, trial / "lab" / "cluster.json"
        copy = c.start_scheduler(*bucket * (not CONTROL), port=free_port(), must=False)
        if copy.poll() is None:  # a refusal would be fair
            time.sleep(6)
            c.stop_scheduler()
        print(*[x for x in copy.log.read_text().splitlines() if "copy" in x], sep="\n")
        shutil.rmtree(trial)

        c.file = file
        c.start_scheduler(*bucket)
        c.start_workers(1)
        came = said(c.script(READ, name="read"), "CAME")
        print(f"expected from the original: {wanted}\ncame: {came}")
        return came == wanted


verdict(main)

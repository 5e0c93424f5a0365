"""A job fails for want of a codec's plugin, and its worker is replaced by one that has it. A retry
should go on there, as ``docs/operating.md`` says. But the error does not speak of installing
anything, so the retry fails for good, and the job's ``at_most_once`` result is lost (B8).

In the control the task imports the plugin itself.
"""

import os

import dask
import numcodecs
from kit import CONTROL, PROMISE, main, say, within
from kit.operating import Cluster
from upgrades import install

from tidegraph import Client, at_most_once

PLUGIN = "import numcodecs\nclass Lab(numcodecs.Zlib):\n    codec_id = 'lab'\n"


def round_trip(sample):
    if CONTROL:
        __import__("labcodec")
    codec = numcodecs.get_codec({"id": "lab"})
    return len(codec.decode(codec.encode(sample)))


def check():
    with Cluster() as cluster:
        install(site := cluster.folder / "site", "labcodec", "1.0", {"labcodec.py": PLUGIN})
        points = site / "labcodec-1.0.dist-info" / "entry_points.txt"
        points.write_text("[numcodecs.codecs]\nlab = labcodec:Lab\n")
        cluster.start_scheduler()
        (old,) = cluster.start_workers(1)
        with Client(cluster.file, progress=False) as client:
            sample = dask.delayed(at_most_once(lambda: os.urandom(100_000)))()
            job = client.submit(dask.delayed(round_trip)(sample))
            say(f"at first: {within(PROMISE, job.result)!r:.150}")
            cluster.start_workers(1, env={"PYTHONPATH": str(site)})
            old.terminate()
            old.wait(60)
            found = within(PROMISE, lambda: job.retry(mix_libraries=True).result())
        if found != 100_000:
            return f"the retry gave {found!r}"


main(check)

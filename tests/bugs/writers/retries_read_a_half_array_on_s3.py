"""With ``retries=1``, a task sums an array that a cancelled run left half written on S3.

Its first run raises ``UnfinishedFile``, which counts as telling the user, so the second meets no
record. It is so for the writer's user and for a colleague. The control has no retries.
"""

import time
from pathlib import Path

import zarr
from kit import CONTROL, HarnessError, until, within
from kit.writers import Cluster, main, s3_server


def write(url, options, midway):
    array = zarr.create_array(url, shape=4, chunks=(1,), dtype=int, storage_options=options)
    array[:2] = 1
    midway.mkdir()
    time.sleep(600)
    array[2:] = 1


def total(url, options):
    return int(zarr.open_array(url, mode="r", storage_options=options)[:].sum())


def check(folder):
    wrong = {}
    with s3_server() as options, Cluster(folder) as cluster, cluster.client() as client:
        for name, reader in {"own": client, "other": cluster.client(user="other")}.items():
            future = client.submit(write, url := f"s3://bucket/{name}", options, Path(folder, name))
            until(Path(folder, name).exists)
            future.cancel(force=True)
            answer = within(60, reader.submit(total, url, options, retries=1 - CONTROL).result)
            if isinstance(answer, int):
                wrong[name] = answer
            elif "half written" not in str(answer):
                raise HarnessError(answer)
    return wrong and f"four ones sum to {wrong}, with no error"


main(check)

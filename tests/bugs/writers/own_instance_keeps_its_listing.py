"""A file system made with ``skip_instance_cache=True`` never lists what tasks wrote through it.

The analyst gives that object to tasks that write, and lists with it afterwards. Serially its own
writes make it forget its listings. No fault is needed. ``--control`` uses fsspec's shared instance.
"""

import dask
import s3fs
from kit import CONTROL
from kit.writers import Cluster, main, s3_server


def save(s3, day):
    s3.pipe(f"bucket/days/{day}.csv", b"x\n1\n")


def check(folder):
    counts = []
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client():
        s3 = s3fs.S3FileSystem(skip_instance_cache=not CONTROL, **options)
        for day in (1, 2, 3):
            dask.delayed(save)(s3, day).compute()
            counts.append(len(s3.ls("bucket/days")))
    return counts != [1, 2, 3] and f"the folder had {counts} files, and serially [1, 2, 3]"


main(check)

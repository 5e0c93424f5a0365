"""An old version of an S3 object that has been deleted cannot be read by a task.

The analyst opens it with ``version_id=``, which is how a deleted file is got back. The client reads
it, but a worker first opens the latest version. ``--control`` does not delete the object.
"""

import s3fs
from kit import CONTROL
from kit.writers import Cluster, main, s3_server

from tidegraph import TaskError


def check(folder):
    with s3_server() as options, Cluster(folder, 1) as cluster, cluster.client() as client:
        s3 = s3fs.S3FileSystem(version_aware=True, **options)
        s3.make_bucket_versioned("bucket")
        s3.pipe("bucket/release", b"first")
        version = s3.info("bucket/release")["VersionId"]
        if not CONTROL:
            s3.rm("bucket/release")
        assert s3.open("bucket/release", version_id=version).read() == b"first"
        file = s3.open("bucket/release", version_id=version)
        try:
            return client.submit(lambda file: file.read(), file).result() != b"first"
        except TaskError as error:
            return str(error)


main(check)

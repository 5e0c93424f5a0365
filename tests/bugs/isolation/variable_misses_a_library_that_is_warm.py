"""A script points fsspec at a trial store, by setting FSSPEC_S3_ENDPOINT_URL before its imports. The
workers' own value names the lab's real store. Its task reads a table there and writes one.

Tasks see "the environment variables that your script has set". But once a colleague has used the
worker, its executors have imported fsspec already. So the task silently reads the real store, and
overwrites its table. Both stores are stand-ins on loopback.

With --again there is no colleague, and the script is simply run twice.
With --control it is the first script on the cluster.
"""

import os
import sys

from kit import CONTROL, HarnessError, free_port, main, program, say, until
from kit.isolation import Cluster

VARIABLE = "FSSPEC_S3_ENDPOINT_URL"


def analyst(cluster_file, endpoint, action):
    os.environ[VARIABLE] = endpoint
    import pandas as pd
    import s3fs

    from tidegraph import Client

    def convert():
        assert s3fs.S3FileSystem
        table = pd.read_csv("s3://lab/input.csv")
        if action == "write":
            table.to_csv("s3://lab/output.csv", index=False)
        return table.store[0]

    with Client(cluster_file, progress=False) as client:
        print(client.submit(convert).result())


def start_store(cluster, name):
    import s3fs

    port = free_port()
    cluster.spawn(name, sys.executable, "-m", "moto.server", "-H", "127.0.0.1", "-p", port)
    until(lambda: "Running on" in cluster.output(name), 90, "a store")
    store = s3fs.S3FileSystem(endpoint_url=f"http://127.0.0.1:{port}", use_listings_cache=False)
    store.mkdir("lab")
    store.pipe({"lab/input.csv": f"store\n{name}\n".encode(), "lab/output.csv": b"published"})
    return store


def check():
    keys = {"AWS_ACCESS_KEY_ID": "x", "AWS_SECRET_ACCESS_KEY": "x"}
    os.environ.update(keys, AWS_EC2_METADATA_DISABLED="true")
    with Cluster(0, worker_args=["--slots", "1"]) as cluster:
        real, trial = start_store(cluster, "real"), start_store(cluster, "trial")
        cluster.env[VARIABLE] = real.endpoint_url
        cluster.start_worker()

        def run(user, store, action):
            arguments = "--analyst", cluster.file(user), store.endpoint_url, action
            gone = cluster.output("scheduler").count(f"of {user} is gone")
            status, output = program(__file__, *arguments, seconds=120)
            if status != 0:
                raise HarnessError(f"the script of {user} ended with {status}")
            left = lambda: cluster.output("scheduler").count(f"of {user} is gone") > gone
            until(left, 60, "its client to leave")
            return output.strip()

        if "--again" in sys.argv and not CONTROL:
            say("the first run read:", run("alice", trial, "read"))
        elif not CONTROL:
            say("a colleague read:", run("bob", real, "read"))
        read, table = run("alice", trial, "write"), real.cat("lab/output.csv")
        if (read, table) != ("trial", b"published"):
            return f"the task read the {read} store, and the real one's table is now {table}"


if "--analyst" in sys.argv:
    analyst(*sys.argv[2:])
else:
    main(check)

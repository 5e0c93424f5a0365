"""Checkpoints on shared storage, which outlive every worker.

* ``packs`` is the file format.
* ``places`` keeps such files in a folder, and ``buckets`` in a bucket.
* ``folders`` is the scheduler's part: it makes and removes folders. For a bucket, ``sweeper`` is.
* ``transfers`` is a worker's part: it writes packs, and reads values back.
* ``refuge`` stands in for that where storage is lacking, or too slow for a drain.
* ``drain_packs`` tells a scheduler of packs that were written in its absence.

Storage may be full, slow or hung, so it is only ever touched from ``threads``.
"""

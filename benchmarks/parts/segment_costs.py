"""A segment's life, with and without huge pages: ``python -m benchmarks.parts.segment_costs``."""

import os
import statistics
import time

import numpy as np

from tidegraph.values import segments


def _milliseconds(data: bytes, huge: bool) -> float:
    """Of processor time, to make it, write it, read it and free it."""
    start = time.thread_time()
    segments._huge_pages._next_try = 0 if huge else float("inf")
    fd = os.memfd_create("segment")
    segments.fill_segment(fd, 1, 1, len(data), [data])
    mapped = segments.read_opened(fd, 1, 1, len(data))
    assert mapped is not None
    np.frombuffer(mapped, "u1").max()
    del mapped
    os.close(fd)
    return 1000 * (time.thread_time() - start)


def main() -> None:
    print("| MB | Small pages, ms | Huge pages, ms |\n|---|---|---|")
    for megabytes in (3, 9, 50):
        data = b"x" * (megabytes * 10**6)
        runs = ([_milliseconds(data, huge) for _ in range(40)] for huge in (False, True))
        print("| {} | {:.1f} | {:.1f} |".format(megabytes, *map(statistics.median, runs)))


if __name__ == "__main__":
    main()

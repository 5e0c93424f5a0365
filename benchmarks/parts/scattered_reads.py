"""Reading one bundle's ranges from a cold spill file, with and without telling the disk first."""

import os
import random
import time

from tidegraph.runtime.worker.spill import SpillWriter

SPLITS, SPLIT_BYTES, PIECE_BYTES = 125, 2 << 20, 5500


def main() -> None:
    values = dict.fromkeys(range(SPLITS), b"X" + os.urandom(SPLIT_BYTES))
    places = SpillWriter(None, lambda _: None).write(values, values).values()
    fd, room = next(iter(places)).file.fd, memoryview(bytearray(PIECE_BYTES))
    os.fsync(fd)
    for prefetching in (False, True) * 3:
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        offset, began = random.randrange(SPLIT_BYTES - PIECE_BYTES), time.perf_counter()
        for place in places if prefetching else ():
            place.prefetch(offset, PIECE_BYTES)
        assert all(place.read_into(room, offset) for place in places)
        print(f"prefetching={prefetching}: {1e3 * (time.perf_counter() - began):.1f} ms")


if __name__ == "__main__":
    main()

"""Time the calls that confirming, copying and syncing make slower, to compare between commits."""

import statistics
import tempfile
import time
from collections.abc import Callable
from itertools import count

import dask
import dask.array as da

import tidegraph


def report(name: str, repeats: int, work: Callable[[], object]) -> None:
    seconds = []
    for _ in range(repeats + 1):
        began = time.perf_counter()
        work()
        seconds.append(time.perf_counter() - began)
    print(f"{name}: {1000 * statistics.median(seconds[1:]):.1f} ms")


def main() -> None:
    numbers = count()

    def noise(chunks: int, size: int) -> da.Array:
        return da.random.default_rng(next(numbers)).random(chunks * size, chunks=size)

    with (
        tempfile.TemporaryDirectory() as folder,
        tidegraph.LocalCluster(8, memory_limit="2GB", keep_state=True) as cluster,
        tidegraph.Client(cluster, progress=False) as client,
    ):

        def persist() -> None:
            client.persist(noise(200, 500_000)).sum().compute()

        def detach() -> None:
            client.submit(noise(20, 500_000), detach=True).result()

        def write(chunks: int, size: int) -> None:
            noise(chunks, size).to_zarr(f"{folder}/{next(numbers)}")

        def write_files(stem: str, mode: str) -> None:
            for number in range(200):
                with open(f"{stem}-{number * (mode == 'w')}", mode) as file:
                    file.write("a line")

        def small_writes(mode: str) -> None:
            stems = [f"{folder}/{next(numbers)}" for _ in range(8)]
            client.gather(client.map(write_files, stems, mode=mode))

        report("8 calls write 200 small files each", 3, lambda: small_writes("w"))
        report("8 calls append 200 lines each", 3, lambda: small_writes("a"))
        report("one task", 200, lambda: dask.delayed(abs)(next(numbers)).compute())
        report("one call", 200, lambda: client.submit(abs, next(numbers)).result())
        report("persist 800 MB and sum it", 3, persist)
        report("a detached job of 80 MB", 3, detach)
        report("Zarr, 200 chunks of 4 MB", 3, lambda: write(200, 500_000))
        report("Zarr, 4,000 chunks of 8 kB", 3, lambda: write(4000, 1000))


if __name__ == "__main__":
    main()

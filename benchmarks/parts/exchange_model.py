"""What a rechunk and median of 15 TB would take on 800 workers, from the recorded runs.

Run as ``python -m benchmarks.parts.exchange_model``. This is arithmetic, not a measurement.

A worker's time is a cost for each byte, which includes the median and the disk, plus one for each
piece, plus one for each bundle. The first comes from the largest runs, which did not fit in memory.
The second comes from ``fleet-wide``, whose pieces are one byte. The third is not measured apart, so
it is bounded by charging all of those runs' time to their bundles as well.
"""

from statistics import median

from benchmarks.publish.results import grouped, newest_first, read

TOTAL, WORKERS = 15e12, 800


def main() -> None:
    runs = [r for r in read("exchanges.jsonl") if r["engine"] == "tidegraph" and r["seconds"]]
    commit = newest_first(r for r in runs if r["workload"] == "wide")[0]["commit"]
    calm = [r for r in runs if (r["commit"], r["fault"]) == (commit, "none")]
    kinds = grouped(calm, "workload")
    largest = max(r["bytes"] for r in kinds["median",])
    large, wide = [r for r in kinds["median",] if r["bytes"] == largest], kinds["wide",]
    per_byte = median(r["seconds"] * r["workers"] / largest for r in large)
    per_piece = median(r["executing"] * r["workers"] / r["chunks"] ** 2 for r in wide)
    per_bundle = median(r["executing"] / r["chunks"] for r in wide)  # each merge asks every worker
    print(f"{per_byte * 1e9:.0f} s a GB, {per_piece * 1e6:.1f} µs a piece, ", end="")
    print(f"at most {per_bundle * 1e3:.1f} ms a bundle\n")
    print("chunk MB   chunks  piece B  seconds for: bytes  pieces  bundles  in all")
    for chunk in (100e6, 250e6, 500e6):
        chunks = TOTAL / chunk
        parts = per_byte * TOTAL / WORKERS, per_piece * chunks**2 / WORKERS, per_bundle * chunks
        print(f"{chunk / 1e6:8.0f} {chunks:8.0f} {chunk / chunks:8.0f} {'':10}", end="")
        print(*(f"{seconds:7.0f}" for seconds in (*parts, sum(parts))))


if __name__ == "__main__":
    main()

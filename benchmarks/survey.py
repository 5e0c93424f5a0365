"""How fast is this machine, and how far from the scheduler? Run it on every machine of a cluster.

``python -m benchmarks.survey HOST:PORT`` prints one line of JSON.
"""

import json
import socket
import statistics
import sys
import time
import timeit


def _connect_ms(host: str, port: int) -> float:
    began = time.perf_counter()
    with socket.create_connection((host, port), 30):
        return 1000 * (time.perf_counter() - began)


def main(address: str) -> None:
    name, _, port = address.rpartition(":")
    host = socket.gethostbyname(name)
    loop = min(timeit.repeat("{i: str(i) for i in range(100_000)}", number=1, repeat=10))
    trips = []
    for _ in range(10):
        trips.append(_connect_ms(host, int(port)))
        time.sleep(0.1)
    figures = {"loop_ms": 1000 * loop, "trip_ms": statistics.median(trips), "worst_ms": max(trips)}
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main(sys.argv[1])

"""The analysts' functions.

A run tells the recorder of itself through a socket, since the product watches files that it opens.
A *value* is a digest of the graph behind it, every unseeded draw behind it, and some ballast.
"""

import hashlib
import json
import os
import socket
import time

import tidegraph


class Step:
    """One task's settings. Dask does not look inside it."""

    def __init__(self, op: str, name: str, kind="plain", seconds=0.0, size=0, gate=None):
        self.op, self.name, self.kind = op, name, kind
        self.seconds, self.size, self.gate = seconds, size, gate

    def tell(self, event: str, **fields) -> None:
        fields |= {"event": event, "t": time.time(), "op": self.op, "task": self.name}
        fields |= {"kind": self.kind, "token": tidegraph.current_task().fencing_token}
        fields |= {"machine": os.environ["OUTSIDE_PROCESS"].split(".")[0]}
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as mouth:
            mouth.sendto(json.dumps(fields).encode(), "ear")


def digest(*parts) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:16]


def summary(value):
    """A value's digest, unless its ballast is damaged, and its draws."""
    if value is None:
        return None, []
    text, draws, ballast = value
    return text if ballast == text.encode() * (len(ballast) // 16) else "damaged", draws


def node(step: Step, *inputs):
    step.tell("start")
    if step.gate and not os.path.exists(step.gate):
        step.tell("raise")
        raise KeyError("the gate is shut")
    seen = list(map(summary, inputs))
    draws = {draw for _, theirs in seen for draw in theirs}
    for value in filter(None, inputs):
        value[2][:1] = b"!"  # a task may change its inputs, and nobody else must see it
    time.sleep(step.seconds)
    if step.kind in ("random", "once"):
        draws.add((step.name, os.urandom(6).hex()))
    text = digest(step.name, *[text for text, _ in seen])
    if step.kind == "write":
        return step.tell("finish", draws=sorted(draws))
    step.tell("finish")
    return text, sorted(draws), bytearray(text.encode() * (step.size // 16))


@tidegraph.at_most_once
def once(step: Step, *inputs):
    return node(step, *inputs)


def crash(step: Step, *inputs):
    step.tell("start")
    os._exit(3)


def flaky(step: Step, *inputs):
    """It raises twice."""
    for attempt in range(2):
        try:
            os.mkdir(f"{step.op}/attempt-{attempt}")
        except FileExistsError:
            continue
        tidegraph.keep_files()
        raise ValueError("not yet")
    return node(step, *inputs)


def beat(step: Step, *inputs):
    step.tell("start")
    for _ in range(int(step.seconds * 4)):
        time.sleep(0.25)
        step.tell("beat")
    step.tell("finish")
    return step.name


def slowly(x, seconds: float):
    time.sleep(seconds)
    return x


def add_computed(number: int, lazy) -> int:
    return number + int(lazy.sum().compute())


def tag_block(block):
    """Adds one unseeded draw to the upper half of each number."""
    return block + (int.from_bytes(os.urandom(3)) << 32)


def tag_frame(frame):
    return frame.assign(tag=int.from_bytes(os.urandom(4)))


def gate_block(block, gate: str, first: int):
    if block.flat[0] == first and not os.path.exists(gate):
        raise KeyError("the gate is shut")
    return block


def write_unless_there(step: Step, path: str) -> str:
    """Writes the numbers 1 to 4 one by one, in the format that the path's ending names."""
    if os.path.exists(path):
        return path
    step.tell("start")

    def numbers():
        for number in 1, 2, 3, 4:
            yield number
            time.sleep(step.seconds / 4)

    if path.endswith(".txt"):
        with open(path, "w") as file:
            for number in numbers():
                print(number, file=file, flush=True)
    elif path.endswith(".zarr"):
        import zarr

        array = zarr.create_array(path, shape=(4,), chunks=(1,), dtype="i8")
        for number in numbers():
            array[number - 1] = number
    else:
        import pyarrow.parquet

        with pyarrow.parquet.ParquetWriter(path, pyarrow.table({"x": [0]}).schema) as writer:
            for number in numbers():
                writer.write_table(pyarrow.table({"x": [number]}))
    step.tell("finish")
    return path


def read_numbers(path: str):
    try:
        if path.endswith(".txt"):
            with open(path) as file:
                return list(map(int, file))
        if path.endswith(".zarr"):
            import zarr

            return zarr.open_array(path, mode="r")[:].tolist()
        import pyarrow.parquet

        return pyarrow.parquet.read_table(path)["x"].to_pylist()
    except (OSError, ValueError) as error:
        return repr(error)

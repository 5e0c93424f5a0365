"""Functions that work on files, as analysts write them. Each returns None, and pauses midway."""

import os
import shutil
import subprocess
import time
from pathlib import Path

import tidegraph

LINES = "1\n2\n3\n4\n"


def program(folder: str, pause: float) -> None:
    if not os.path.exists(path := f"{folder}/out.txt"):
        script = f'for i in 1 2 3 4; do echo $i || exit 1; sleep {pause}; done > "$0"'
        ran = subprocess.run(["bash", "-c", script, path], capture_output=True, text=True)
        if ran.returncode:
            raise OSError(f"the program ended with {ran.returncode}: {ran.stderr}")


def netcdf(folder: str, pause: float) -> None:
    import netCDF4

    if not os.path.exists(path := f"{folder}/out.nc"):
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("t", None)
            numbers = file.createVariable("a", "i8", ["t"])
            for number in range(4):
                numbers[number] = number + 1
                file.sync()
                time.sleep(pause)


def folder_of_files(folder: str, pause: float) -> None:
    if not os.path.isdir(out := f"{folder}/out"):
        os.mkdir(out)
        for number in range(4):
            Path(out, f"{number}.txt").write_text(LINES)
            time.sleep(pause)


def kept_loop(folder: str, pause: float) -> None:
    for number in range(4):
        if not os.path.exists(path := f"{folder}/{number}.txt"):
            with open(path, "w") as file:
                print(LINES[:4], end="", file=file, flush=True)
                time.sleep(pause)
                file.write(LINES[4:])
            tidegraph.keep_files()


def append(folder: str, pause: float) -> None:
    for number in range(4):
        with open(f"{folder}/old.txt", "a") as file:
            print(number + 1, file=file)
        time.sleep(pause)


def count(folder: str, pause: float) -> None:
    for _ in range(4):
        path = Path(folder, "old.txt")
        path.write_text(f"{int(path.read_text()) + 1}\n")
        time.sleep(pause)


def inbox(folder: str, pause: float) -> None:
    """Adds up what has come in, and files it away."""
    total = 0
    for path in sorted(Path(folder, "in").iterdir()):
        total += int(path.read_text())
        path.rename(Path(folder, "done", path.name))
        time.sleep(pause)
    Path(folder, "total.txt").write_text(str(total))


def archive(folder: str, pause: float) -> None:
    """Joins what has come in, and removes it."""
    with open(f"{folder}/all.tmp", "w") as file:
        for path in sorted(Path(folder, "in").iterdir()):
            file.write(path.read_text())
            path.unlink()
            time.sleep(pause)
    os.replace(f"{folder}/all.tmp", f"{folder}/old.txt")


def scratch(folder: str, pause: float) -> None:
    """All the tasks of an operation go through one scratch file."""
    path = Path(folder).with_name("scratch.txt")
    path.write_text(os.path.basename(folder))
    time.sleep(2 * pause)
    shutil.copyfile(path, f"{folder}/out.txt")
    path.unlink()


SKIPPING = program, netcdf, folder_of_files, kept_loop
ALL = *SKIPPING, append, count, inbox, archive, scratch


def lay_out(folder: str) -> None:
    for name in "in", "done":
        os.makedirs(f"{folder}/{name}")
    for number in range(4):
        Path(folder, "in", f"{number}.txt").write_text(f"{number + 1}\n")
    Path(folder, "old.txt").write_text("0\n")


def wanted(chore, folder: str) -> dict:
    """What ``contents`` gives after one run. With no chore, it is what was laid out."""
    inputs = {f"{number}.txt": f"{number + 1}\n" for number in range(4)}
    waiting = {f"in/{name}": text for name, text in inputs.items()}
    changes = {
        None: {},
        program: {"out.txt": LINES},
        netcdf: {"out.nc": [1, 2, 3, 4]},
        folder_of_files: {f"out/{name}": LINES for name in inputs},
        kept_loop: dict.fromkeys(inputs, LINES),
        append: {"old.txt": f"0\n{LINES}"},
        count: {"old.txt": "4\n"},
        inbox: {f"done/{name}": text for name, text in inputs.items()} | {"total.txt": "10"},
        archive: {"old.txt": LINES},
        scratch: {"out.txt": os.path.basename(folder)},
    }
    return {"old.txt": "0\n"} | ({} if chore in (inbox, archive) else waiting) | changes[chore]


def contents(folder: str) -> dict:
    def read(path: Path):
        if path.suffix != ".nc":
            return path.read_text()
        import io

        import h5py

        try:
            with h5py.File(io.BytesIO(path.read_bytes())) as file:
                return file["a"][:].tolist()
        except (OSError, KeyError) as error:
            return type(error).__name__

    paths = [path for path in Path(folder).rglob("*") if path.is_file()]
    return {str(path.relative_to(folder)): read(path) for path in sorted(paths)}


def run(step, chore, folder: str, is_heard: bool, log: str | None = None) -> None:
    """A run that tells the recorder has made a connection, which changes how it is checked."""
    if is_heard:
        step.tell("start")
    if log:
        with open(log, "a") as file:
            print(folder, file=file)
    chore(folder, step.seconds / 4)
    if step.gate and not os.path.exists(step.gate):
        Path(step.gate).touch()
        tidegraph.keep_files(step.gate)
        raise KeyError("the gate is shut")
    if is_heard:
        step.tell("finish")


def run_for_a_receipt(*call) -> str:
    """Its result can be lost once it has finished."""
    run(*call)
    return call[2]


def count_receipts(receipts: list[str], seconds: float) -> int:
    time.sleep(seconds)
    return len(receipts)

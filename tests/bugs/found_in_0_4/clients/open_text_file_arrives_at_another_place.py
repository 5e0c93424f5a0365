"""A task that is given an open text file, past its header, silently loses the next characters.

The header has a Windows line end or a degree sign, and latitude 52.5 is read as 2.5.
Promises: P1, P11. What cannot be copied faithfully should be refused.
Cause: the copy is a StringIO of the decoded text, which counts characters, and it is given the
file's tell(), which counts bytes. Tidegraph's foreign._FileCopy does so for "r+", and cloudpickle's
reduction, which foreign.reduce_foreign leaves in force, for "r".
Rule: find the place by the length of the text that is left, or refuse an open file.
Control: the header is ASCII, and ends with a line feed.
"""

import kit

SCRIPT = r"""
import dask
if client is None:
    dask.config.set(scheduler="sync")

def latitudes(file):
    return [float(line.split(",")[0]) for line in file]

for name, header, end in ("windows", "lat,tas", "\r\n"), ("degrees", "lat,tas (°C)", "\n"):
    lines = ["lat,tas" if CONTROL else header, "52.5,9.1", "48.1,11.0", ""]
    with open("stations.csv", "wb") as file:
        file.write(("\n" if CONTROL else end).join(lines).encode())
    for mode in "r", "r+":
        with open("stations.csv", mode, encoding="utf-8") as file:
            file.readline()
            show(f"{name}, {mode}, submit", latitudes, file)
    with open("stations.csv", encoding="utf-8") as file:
        file.readline()
        say(f"{name}, r, delayed", dask.delayed(latitudes)(file).compute)
"""

try:
    kit.compare({}, SCRIPT, allowed=kit.refused)
except SystemExit as end:
    print("BUG" if end.code == 1 else "")
    raise

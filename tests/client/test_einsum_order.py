"""``einsum`` adds its terms in one order, whatever the script's hash seed."""

import os
import subprocess
import sys

SCRIPT = """
import sys
if sys.flags.hash_randomization:
    import tidegraph
import dask.array as da
x = da.random.default_rng(0).normal(size=(4, 5, 6, 7), chunks=2).astype("f4")
for subscripts in "abcd,bcd->a", "...xyz,xyz->...", "...i,...i->...", "...ij,ij", "hkqz,hkqz":
    other = x if subscripts.split(",")[1][:4] in ("...i", "hkqz") else x[0]
    other = other[0] if subscripts.endswith(",ij") else other
    print(da.einsum(subscripts, x, other).compute(scheduler="sync").tobytes().hex())
"""


def test_each_seed_gives_the_digits_of_dask_alone_with_seed_0():
    runs = [
        subprocess.Popen(
            [sys.executable, "-c", SCRIPT],
            env=os.environ | {"PYTHONHASHSEED": seed},
            stdout=subprocess.PIPE,
        )
        for seed in "0123"
    ]
    serial, *others = (x.communicate()[0] for x in runs)
    assert len(serial.split()) == 5
    assert others == [serial] * 3

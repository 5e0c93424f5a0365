"""The examples of the rules and of the nightly job do what their comments say."""

import re
import sys

import pytest
import xarray as xr

from tests.docs.pages import blocks, files, run

pytestmark = pytest.mark.slow

# Blocks run in the script's own namespace, as they do for a reader who types them.
_SCRIPT = """
for _block in {!r}:
    try:
        exec(_block)
    except Exception as _error:
        print("raises:", repr(str(_error)))
"""


def check(page, folder, cluster):
    examples = blocks(page, "python")
    printed = run(folder, sys.executable, "-c", _SCRIPT.format(examples), cluster=cluster)
    comments = re.findall(r"\)  # (.*)", "".join(examples))
    assert comments
    for line, comment in zip(printed.splitlines(), comments, strict=True):
        if comment.startswith("raises: "):
            assert line.startswith("raises: ")
            assert comment.removeprefix("raises: ") in line
        else:
            assert line == comment


def test_each_rule_has_a_wrong_and_a_right_example(tmp_path, cluster):
    titles = [block.partition("\n")[0] for block in blocks("rules.md", "python")[1:]]
    assert titles == ["# Wrong", "# Right"] * 5
    check("rules.md", tmp_path, cluster)


def test_the_nightly_job(tmp_path, cluster):
    check("nightly.md", tmp_path, cluster)
    (tmp_path / "nightly.py").write_text(files("nightly.md")["nightly.py"])
    printed = run(tmp_path, "bash", "-euc", "".join(blocks("nightly.md", "sh")), cluster=cluster)
    assert "nightly" in printed

    (store,) = tmp_path.glob("anomaly-*.zarr")
    data = xr.concat(map(xr.load_dataset, sorted(tmp_path.glob("tas-*.nc"))), "time")
    with xr.set_options(use_flox=False, use_numbagg=False):  # nothing to compile
        months = data.groupby("time.month")
        xr.testing.assert_allclose(xr.open_zarr(store, chunks=None), months - months.mean())

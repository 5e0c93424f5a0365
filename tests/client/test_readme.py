import re
from pathlib import Path

import pytest

from tests.support.shell import start_script


@pytest.mark.slow
def test_the_readmes_example_runs(tmp_path):
    readme = (Path(__file__).parents[2] / "README.md").read_text()
    script = start_script(tmp_path, re.findall(r"```python\n(.*?)```", readme, re.DOTALL)[0])
    assert script.communicate()[0].endswith("(4000,)\n")

import subprocess
import sys
from pathlib import Path


def test_the_state_diagrams_match_the_tables() -> None:
    script = Path(__file__).parents[2] / "docs" / "diagrams.py"
    subprocess.run([sys.executable, script, "--check"], check=True)

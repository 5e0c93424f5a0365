"""Progress, as a real Jupyter kernel reports it to a notebook."""

import re

from jupyter_client.manager import run_kernel

CELL = """
import pathlib, time
from tidegraph import Client

def wait(_, gate={gate!r}):
    while not pathlib.Path(gate).exists():
        time.sleep(0.01)

with Client({cluster_file!r}) as client:
    client.get({{"first": (abs, -1), "second": (wait, "first")}}, "second")
"""


def test_one_bar_is_shown_and_updated_in_place(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path))
    gate, outputs = tmp_path / "gate", []

    def note(message):
        if message["msg_type"].endswith("display_data"):
            outputs.append((message["msg_type"], message["content"]))
            if "1 of 2 tasks" in message["content"]["data"]["text/html"]:
                gate.touch()

    with run_kernel() as kernel:
        cell = CELL.format(gate=str(gate), cluster_file=str(cluster.cluster_file))
        reply = kernel.execute_interactive(cell, output_hook=note, timeout=90)
    assert reply["content"]["status"] == "ok"
    kinds, contents = zip(*outputs, strict=True)
    assert kinds == ("display_data",) + ("update_display_data",) * (len(kinds) - 1)
    assert len({content["transient"]["display_id"] for content in contents}) == 1
    last = contents[-1]["data"]["text/html"]
    assert re.fullmatch(r'<progress value="1.0+"></progress> 2 of 2 tasks, done', last)

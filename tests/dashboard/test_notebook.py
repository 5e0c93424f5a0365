"""What a real Jupyter kernel sends to a notebook."""

import re
import sys
import types

from jupyter_client.manager import run_kernel

from tidegraph import Client
from tidegraph.client.naming import job_name
from tidegraph.writes.staging import folder_beside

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


SHOWING = """
import dask, dask.array, tidegraph
client = tidegraph.Client({cluster_file!r})
job = client.submit(dask.array.ones(4).to_zarr({target!r}, compute=False))
future = client.submit(int, "<b>")
tidegraph.wait([job, future])
display(client, job, future)
print(client.dashboard_link, job.id)
client.close()
display(client, job, future)
"""


def test_a_client_a_job_and_a_future_show_themselves(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path))
    monkeypatch.setenv("JPY_SESSION_NAME", "/home/ada/analysis.ipynb")
    cell = SHOWING.format(cluster_file=str(cluster.cluster_file), target=f"{tmp_path}/out/a.zarr")
    messages = []
    with run_kernel() as kernel:
        reply = kernel.execute_interactive(cell, output_hook=messages.append, timeout=90)
    assert reply["content"]["status"] == "ok"
    contents = [message["content"] for message in messages]
    link, job_id = "".join(x["text"] for x in contents if x.get("name") == "stdout").split()
    pages = [x["data"]["text/html"] for x in contents if "data" in x]
    client, job, future, *closed = [page for page in pages if page.startswith("<div")]
    assert f'href="{link}"' in client and f'href="{link}"' in future
    assert f'href="{link}&amp;job={job_id}"' in job and "tasks, done" in job
    assert "analysis.ipynb In[1]:3 → out/a.zarr" in job
    assert "invalid literal" in future and "&lt;b&gt;" in future
    assert len(closed) == 3 and "is closed" in closed[0] and "href" not in "".join(closed)


def test_a_cluster_shows_itself(cluster):
    assert f'href="{cluster.dashboard_link}"' in cluster._repr_html_()


def test_a_job_is_submitted_while_another_thread_imports_ipython(cluster, monkeypatch):
    monkeypatch.setitem(sys.modules, "IPython", types.ModuleType("IPython"))  # as that begins
    with Client(cluster) as client:
        assert client.get({"x": (abs, -1)}, "x") == 1


def test_a_jobs_name_has_no_password_of_a_url():
    assert re.fullmatch(r"test_notebook.py:\d+ → db", job_name(["postgresql://ada:secret@host/db"]))


def test_a_job_that_saves_netcdf_is_named_by_its_file_and_not_its_draft():
    assert job_name([folder_beside("/out/a.nc") + "/a.nc"]).endswith(" → out/a.nc")


def test_nor_by_the_folder_at_the_top_of_its_disk():
    fence = "/scratch/.tidegraph/ae712668ac9bfab4.tidegraph-8da58872d0e82d98"
    assert job_name([folder_beside(f"{fence}/a.nc") + "/a.nc"]).endswith(" → a.nc")


LOGGING = """
import logging
from tidegraph.values.imaging import image_logs
logging.getLogger("pipeline").addHandler(logging.StreamHandler())
print([x.logger.name for x in image_logs.read(())[1:] if x.handlers])
"""


def test_the_kernels_own_log_is_not_sent_to_tasks(tmp_path, monkeypatch):
    """Each executor would say that it cannot write there."""
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path))
    messages = []
    with run_kernel() as kernel:
        kernel.execute_interactive(LOGGING, output_hook=messages.append, timeout=90)
    assert "".join(x["content"].get("text", "") for x in messages) == "['pipeline']\n"

"""The files in ``deploy/``, checked by their own validators and against the command line."""

import math
import os
import re
import shlex
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import urllib.request
from pathlib import Path

import dask
import kubernetes_validate
import pytest
import yaml
from dask.utils import parse_bytes

from tests.support.shell import Shell
from tests.support.waiting import eventually
from tidegraph import Client, LocalCluster
from tidegraph.cli import tidegraph
from tidegraph.cli.settings import Setting

DEPLOY = Path(__file__).parents[2] / "deploy"
BIN = Path(sys.executable).parent
EXIT_SECONDS = 10  # that a worker should be left after its drain
MANIFESTS = {
    document["kind"]: document
    for path in (DEPLOY / "kubernetes").iterdir()
    for document in yaml.safe_load_all(path.read_text())
}


def pod(kind):
    return MANIFESTS[kind]["spec"]["template"]["spec"]


def variables(kind):
    (container,) = pod(kind)["containers"]
    return {item["name"]: item.get("value", "from-the-pod") for item in container["env"]}


@pytest.mark.parametrize("kind", MANIFESTS)
def test_a_manifest_fits_the_schema(kind):
    kubernetes_validate.validate(MANIFESTS[kind], kubernetes_validate.latest_version(), strict=True)


@pytest.mark.parametrize("kind", ["StatefulSet", "Deployment"])
def test_a_pods_variables_are_settings(kind):
    command = tidegraph.commands[pod(kind)["containers"][0]["args"][0]]
    known = {option.variable for option in command.params if isinstance(option, Setting)}
    assert set(variables(kind)) <= known


def test_a_pod_has_time_to_drain():
    grace = float(variables("Deployment")["TIDEGRAPH_DRAIN_GRACE"])
    assert pod("Deployment")["terminationGracePeriodSeconds"] >= grace + EXIT_SECONDS


def test_every_pod_has_the_checkpoints_at_one_path_and_the_budget_covers_the_workers():
    claim = MANIFESTS["PersistentVolumeClaim"]["metadata"]["name"]
    for spec in map(pod, ["StatefulSet", "Deployment"]):
        volume = {"name": "checkpoints", "persistentVolumeClaim": {"claimName": claim}}
        mount = {
            "name": "checkpoints",
            "mountPath": variables("StatefulSet")["TIDEGRAPH_CHECKPOINT_DIR"],
        }
        assert volume in spec["volumes"] and mount in spec["containers"][0]["volumeMounts"]
    budget, workers = MANIFESTS["PodDisruptionBudget"], MANIFESTS["Deployment"]
    assert budget["spec"]["selector"] == workers["spec"]["selector"]


def test_the_scalers_queries_ask_for_a_pod_only_once_there_is_work():
    triggers = yaml.safe_load((DEPLOY / "keda/scaling.yaml").read_text())["spec"]["triggers"]
    per_pod = {x["metadata"]["query"][4:-1]: int(x["metadata"]["threshold"]) for x in triggers}
    memory = parse_bytes(pod("Deployment")["containers"][0]["resources"]["limits"]["memory"])
    assert list(per_pod.values()) == [int(variables("Deployment")["TIDEGRAPH_SLOTS"]), memory, 1]
    with LocalCluster(0) as cluster, Client(cluster) as client:
        address, _, token = cluster.dashboard_link.partition("#token=")
        asking = urllib.request.Request(
            f"{address}metrics", None, {"Authorization": f"Bearer {token}"}
        )

        def pods():
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                asking
            ) as answer:
                series = dict(x.rsplit(" ", 1) for x in answer.read().decode().splitlines())
            return [math.ceil(float(series[name]) / each) for name, each in per_pod.items()]

        assert pods() == [0, 0, 0]
        kept = client.persist(dask.delayed(bytes)(100_000), wait=False)
        eventually(lambda: pods() == [1, 0, 0])
        cluster.scale(1)
        assert len(kept.compute()) == 100_000
        eventually(lambda: pods() == [0, 1, 2])


@pytest.mark.slow
def test_the_pods_commands_make_a_cluster_that_answers_its_probes(tmp_path):
    """Without Kubernetes: on loopback, with TLS as it would be elsewhere, and volumes moved."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    (credentials := tmp_path / "credentials").mkdir()
    (tmp_path / "checkpoints").mkdir()

    def moved(kind):
        changed = {"TIDEGRAPH_TLS": "true", "TIDEGRAPH_ADVERTISE": "127.0.0.1"}
        for name, value in variables(kind).items():
            value = value.replace("0.0.0.0:8787", f"127.0.0.1:{port}")
            value = re.sub(r"0\.0\.0\.0:\d+", "127.0.0.1:0", value)
            value = re.sub("^/(credentials|checkpoints)", rf"{tmp_path}/\1", value)
            changed.setdefault(name, re.sub("^/(data|scratch)", str(tmp_path), value))
        return changed

    shell = Shell(tmp_path)
    try:
        shell.start("scheduler", **moved("StatefulSet"))
        eventually(shell.cluster_file.exists)
        shell.succeed(
            "worker-file", "--output", credentials / "worker.json", **moved("StatefulSet")
        )
        worker = shell.start("worker", **moved("Deployment"))
        assert shell.await_workers(1)["workers"][0]["slots"] == 8

        probe = pod("StatefulSet")["containers"][0]["livenessProbe"]["httpGet"]
        like_a_kubelet = ssl.create_default_context()
        like_a_kubelet.check_hostname, like_a_kubelet.verify_mode = False, ssl.CERT_NONE
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=like_a_kubelet)
        )
        with opener.open(f"{probe['scheme']}://127.0.0.1:{port}{probe['path']}") as answer:
            assert answer.status == 200

        worker.send_signal(signal.SIGTERM)
        assert worker.wait() == 0
        assert shell.await_workers(0)["deaths"][0]["reason"] == "it drained"
    finally:
        shell.close()


def test_the_dockerfile_passes_hadolint():
    subprocess.run([BIN / "hadolint", DEPLOY / "Dockerfile"], check=True)


@pytest.mark.skipif(
    "CI" not in os.environ and not shutil.which("systemd-analyze"), reason="needs systemd"
)
def test_systemd_accepts_the_units(tmp_path):
    for unit in (DEPLOY / "systemd").glob("*.service"):
        (tmp_path / unit.name).write_text(unit.read_text().replace("/opt/tidegraph/bin", str(BIN)))
    done = subprocess.run(
        ["systemd-analyze", "verify", *tmp_path.iterdir()], capture_output=True, text=True
    )
    # A misspelt setting is only a warning.
    assert done.returncode == 0 and "tidegraph-" not in done.stderr, done.stderr


@pytest.mark.parametrize(
    "unit",
    [x for x in sorted((DEPLOY / "systemd").glob("*.service")) if x.stem != "tidegraph-notice"],
    ids=os.path.basename,
)
def test_a_units_command_is_understood_and_has_time_to_drain(unit):
    text = unit.read_text().replace("/etc/tidegraph", str(DEPLOY / "systemd"))
    _, name, *arguments = shlex.split(re.search("ExecStart=(.*)", text)[1])
    root = tidegraph.make_context("tidegraph", [name])
    root.invoked_subcommand = name
    options = tidegraph.commands[name].make_context(name, arguments, root).params
    assert options["cluster_file"].is_absolute()
    if name == "worker":
        timeout = int(re.search("TimeoutStopSec=(.*)", text)[1])
        assert timeout >= options["drain_grace"] + EXIT_SECONDS

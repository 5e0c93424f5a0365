"""The unit that turns a cloud's notice into a drain, against a stand-in on loopback."""

import http.server
import json
import re
import shlex
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from tests.faults.rig import PATIENCE, Rig
from tests.support.waiting import eventually

UNITS = Path(__file__).parents[2] / "deploy" / "systemd"


def command(url, options):
    line = re.search("ExecStart=(.*)", (UNITS / "tidegraph-notice.service").read_text())[1]
    line = line.replace("/opt/tidegraph/bin/python", sys.executable)
    line = line.replace("/opt/tidegraph", str(UNITS))
    *watcher, program, verb, units = shlex.split(
        line.replace("${NOTICE_URL}", url).replace("$NOTICE_OPTIONS", options)
    )
    assert (program, verb) == ("systemctl", "stop") and list(UNITS.glob(units))
    return watcher


class StandIn(http.server.BaseHTTPRequestHandler):
    def do_PUT(self):
        self.answer(200, "a-token")

    def do_GET(self):
        self.server.asked += 1
        given = self.headers["X-aws-ec2-metadata-token"], self.headers["Flavor"]
        self.answer(*self.server.answer if given == ("a-token", "plain") else (401, ""))

    def answer(self, status, text):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(text.encode())


@pytest.fixture
def cloud():
    with http.server.HTTPServer(("127.0.0.1", 0), StandIn) as server:
        server.answer, server.asked = (404, "terminate"), 0
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


def test_only_a_notice_drains_the_worker(cloud, tmp_path):
    base = f"http://127.0.0.1:{cloud.server_port}"
    options = f"--match=terminate --token-url={base}/token --header=Flavor:plain --seconds=0.02"
    with Rig(tmp_path) as rig:
        rig.start(1)
        stop = "sh", "-c", f"kill -TERM {rig.workers[0].pid}"  # as systemd would
        watcher = rig.run_in_background(*command(f"{base}/notice", options), *stop)
        for answer in [(404, "terminate"), (200, "nothing yet"), (500, "terminate")]:
            cloud.answer, cloud.asked = answer, 0
            eventually(lambda: cloud.asked > 2)
        assert watcher.process.poll() is None and not rig.deaths()
        cloud.answer = 200, '{"action": "terminate"}'
        assert watcher.process.wait(PATIENCE) == rig.workers[0].process.wait(PATIENCE) == 0
        assert eventually(lambda: rig.client.status().cluster.deaths)[0].drained


@pytest.mark.parametrize("other", ["pool_17", "pool_1-b", "pool_1.b", "big_pool_1", "big-pool_1"])
def test_the_manuals_pattern_for_azure_matches_only_this_machines_preemption(other):
    manual = (UNITS.parents[1] / "docs" / "deploying.md").read_text()
    option = re.search(r"--match=\S*Preempt\S*", manual)[0].replace("NAME", "pool_1")
    pattern = re.compile(command("", option)[-2].removeprefix("--match="))

    def is_notice(*events):
        listed = [{"EventType": x, "ResourceType": "VM", "Resources": y} for x, *y in events]
        return any(pattern.search(json.dumps({"Events": listed}, indent=x)) for x in (None, 1))

    assert is_notice(("Preempt", "pool_1")) and is_notice(("Preempt", other, "pool_1"))
    assert not is_notice(("Preempt", other), ("Freeze", "pool_1"))


def test_there_is_no_default_address():
    done = subprocess.run([*command("", "--match=x"), "true"], capture_output=True, text=True)
    assert done.returncode == 2 and "argument --url" in done.stderr

"""The page, in headless Chromium, against a real cluster."""

import os
import re
import shutil
import signal
import time
from operator import add

import pytest

from tests.dashboard.chromium import chromium
from tests.dashboard.watched import HOSTILE
from tests.support.tasks import waits_for
from tests.support.waiting import eventually
from tidegraph.net.users import revoke_user

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs Chromium")


@pytest.fixture(scope="module")
def browser():
    with chromium() as browser:
        yield browser


def shows(browser, panel, pattern):
    return eventually(lambda: re.search(pattern, browser.find_element("id", panel).text))


def test_it_answers_the_four_questions(browser, fresh):
    fresh.open("--checkpoint-seconds", 0, "--tls")
    graph = {("made", 0): (bytes, 50_000), "gate": (waits_for(fresh.folder / "never"),)}
    graph["total"] = (add, (len, ("made", 0)), "gate")
    chain = {("nap", i): (lambda _: time.sleep(0.05), ("nap", i - 1)) for i in range(5000)}
    with fresh.client("ada") as ada, fresh.client("eve") as eve:
        job = ada.submit(graph, "total")
        moving = eve.submit(chain, ("nap", 4999))
        browser.get(f"{fresh.url}#token={fresh.token()}")
        shows(browser, "graphs", rf"{job.id}\nada.*\n33%\n1 of 3 tasks")
        shows(browser, "graphs", rf"{moving.id}\neve.*\n\d+%\n.* tasks\nin \d+ (min|s)")
        shows(browser, "users", r"eve\n1 graph\n(9\d|100)%")
        assert "token" not in browser.current_url
        moving.cancel()
        shows(browser, "users", "eve\n0 graphs")

        browser.find_element("xpath", f"//button[.='{job.id}']").click()
        shows(browser, "task", "'total'(?s:.*)It waits for\n'gate'")
        browser.find_element("xpath", "//button[.=\"'gate'\"]").click()
        shows(browser, "task", "It is running")
        browser.find_element("id", "key").send_keys("('made', 0)\n")
        holder = int(shows(browser, "task", r"50(\.\d)? kB are held by\nworker (\d)")[2])

        os.kill(ada.status().driver.worker_pids[holder], signal.SIGKILL)
        shows(browser, "trouble", rf"gone {holder} 127.* ago 1 value, \d tasks?")
        shows(browser, "totals", r"Recomputed\n1 task")
        shows(browser, "task", f"held by\nworker {3 - holder}")
        os.kill(ada.status().driver.worker_pids[3 - holder], signal.SIGTERM)
        shows(browser, "trouble", f"draining {3 - holder}")
        assert browser.get_log("browser") == []

        fresh.scheduler.kill()
        shows(browser, "alert", "not answering")


def test_names_are_only_ever_text(browser, watched):
    key = (HOSTILE, "</script><script>document.title='owned'</script>")
    with watched.client(user=HOSTILE) as client:
        graph = {key: (waits_for(watched.folder / "never"),), HOSTILE: (abs, key)}
        job = client.submit(graph, HOSTILE)
        browser.get(f"{watched.url}#token={watched.token()}")
        shows(browser, "graphs", "<img src=x")
        shows(browser, "users", "<img src=x")
        browser.find_element("xpath", f"//button[.='{job.id}']").click()
        shows(browser, "task", "</script><script>")
        browser.find_element("css selector", "#task button").click()
        shows(browser, "task", "<b>node</b>")
        browser.find_element("id", "key").send_keys("<img src=y>\n")
        shows(browser, "task", "like <img src=y>")
    assert browser.find_elements("css selector", "main img, main script") == []
    assert browser.title == "Tidegraph"
    loaded = browser.execute_script("return performance.getEntriesByType('resource')")
    assert all(entry["name"].startswith(watched.url) for entry in loaded)


def test_a_link_signs_in_until_it_is_revoked(browser, watched):
    browser.get(f"{watched.url}#token=wrong")
    shows(browser, "signed-out", "tidegraph dashboard")
    browser.get(f"{watched.url}#token={watched.token('eve')}")
    shows(browser, "viewer", "eve")
    browser.refresh()
    shows(browser, "graphs-title", "Your graphs")
    revoke_user(watched.cluster_file, "eve")
    shows(browser, "signed-out", "revoked")
    assert not browser.find_element("tag name", "main").is_displayed()

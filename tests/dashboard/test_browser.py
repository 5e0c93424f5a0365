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
from tidegraph import StillRunning, performance_report
from tidegraph.net.auth.users import revoke_user

pytestmark = pytest.mark.skipif(not shutil.which("chromedriver"), reason="needs Chromium")


@pytest.fixture(scope="module")
def browser():
    with chromium() as browser:
        yield browser


def shows(browser, panel, pattern):
    try:
        return eventually(lambda: re.search(pattern, browser.find_element("id", panel).text))
    except AssertionError:
        pytest.fail(f"{pattern!r} is not in:\n{browser.find_element('id', panel).text}")


def test_it_answers_the_four_questions(browser, fresh):
    fresh.open("--checkpoint-seconds", 0, "--tls")
    graph = {("made", 0): (bytes, 50_000), "gate": (waits_for(fresh.folder / "never"),)}
    graph["total"] = (add, (len, ("made", 0)), "gate")
    chain = {("nap", i): (lambda _: time.sleep(0.05), ("nap", i - 1)) for i in range(5000)}
    with fresh.client("ada") as ada, fresh.client("eve") as eve:
        job = ada.submit(graph, "total")
        moving = eve.submit(chain, ("nap", 4999))
        browser.get(f"{fresh.url}#token={fresh.token()}")
        shows(browser, "graphs", rf"{job.id} ada.*\n\d\d?%\n1 of 3 tasks")
        shows(browser, "graphs", rf"{moving.id} eve.*\n\d+%\n.* tasks\nin \d+ (min|s)")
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
        with pytest.raises(StillRunning, match=job.id):
            ada.close(force=True)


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


def test_a_jobs_page_and_its_report_show_where_the_time_goes(browser, fresh):
    def smooth_slowly(number):
        if not number:
            print(HOSTILE, "</script>")
            os.write(2, b"from a C library\n")
        time.sleep(0.2)

    browser.get("about:blank")
    browser.get_log("browser")  # of earlier tests' pages
    fresh.open()
    graph = {("load", i): (abs, i) for i in range(2000)}
    graph |= {("smooth", i): (smooth_slowly, ("load", i)) for i in range(2000)}
    with fresh.client("ada") as ada:
        job = ada.submit(graph, [("smooth", i) for i in range(2000)], name=HOSTILE)
        browser.get(f"{fresh.url}#token={fresh.token('ada')}")
        shows(browser, "jobs", rf"{job.id} ada\s.* running")
        browser.find_element("css selector", "#graphs a").click()
        shows(browser, "job", r"of its work\nends in about 1 min")
        shows(browser, "job", r"Limited by compute .* went to 'smooth' \(2,000 tasks of 2\d\d ms\)")
        shows(browser, "operations", r"smooth\n\d+ / 2,000(?s:.*)\nload\n")
        shows(browser, "longest", r"\('smooth', \d+\)")
        shows(browser, "stream", "worker 1\nworker 2")
        shows(browser, "memory", "worker 2\nmedian")
        shows(browser, "log", r"\('smooth', 0\) stdout <img src=x")
        shows(browser, "log", "from a C library")
        browser.find_element("id", "profile").click()
        shows(browser, "flames", r"smooth_slowly \(.*:\d+\) \d\d+%")
        assert browser.get_log("browser") == []

        browser.get(f"{fresh.url}#token={fresh.token('eve')}&job={job.id}")
        shows(browser, "job", "^there is no record of job .*, or it is not yours$")
        assert "smooth" not in browser.find_element("tag name", "body").text
        browser.get("about:blank")
        browser.get_log("browser")
        job.cancel()
        report = job.report(fresh.folder / "report.html")

    browser.get(report.path.as_uri())
    shows(browser, "summary", "cancelled(?s:.*)" + re.escape(report.verdict))
    shows(browser, "flames", "smooth_slowly")
    shows(browser, "log", "</script>")
    assert browser.find_elements("css selector", "img, button") == []
    assert browser.execute_script("return performance.getEntriesByType('resource')") == []
    assert browser.get_log("browser") == []


def test_a_performance_report_lists_its_jobs_and_opens_each(browser, client, tmp_path):
    with performance_report(tmp_path / "block.html"):
        client.get({"quick": (abs, -1)}, "quick", name="<b>first</b>")
        client.get({"nap": (time.sleep, 1.5)}, "nap", name="second")
    browser.get("about:blank")
    browser.get_log("browser")  # of earlier tests' pages
    browser.get((tmp_path / "block.html").as_uri())
    shows(browser, "block", "2 jobs(?s:.*)<b>first</b>(?s:.*)second")
    browser.find_element("link text", "second").click()
    shows(browser, "operations", "nap")
    browser.find_element("link text", "<b>first</b>").click()
    shows(browser, "operations", "quick")
    assert browser.get_log("browser") == []


def test_a_dataset_shows_only_to_its_owner_and_readers(browser, fresh):
    fresh.open()
    with fresh.client("ada") as ada:
        ada.publish_dataset(anomaly=1, readers="eve")
        ada.publish_dataset(secret=2)
        browser.get(f"{fresh.url}#token={fresh.token('eve')}")
        shows(browser, "datasets", r"anomaly\s+ada\s+eve")
        shows(browser, "graphs-title", "Your graphs")
        assert "secret" not in fresh.get("/api/overview", fresh.token("eve")).text


def test_a_failed_job_shows_until_it_is_freed(browser, fresh):
    fresh.open(workers=1)
    with fresh.client("ada") as ada:
        job = ada.submit({"bad": (divmod, 1, 0)}, "bad")
        browser.get(f"{fresh.url}#token={fresh.token('ada')}")
        shows(browser, "graphs", rf"{job.id}(?s:.*)failed\ncan be retried for")
        assert not fresh.json("/api/overview", "eve")["graphs"]
        job.cancel()
        shows(browser, "graphs", "No graph")

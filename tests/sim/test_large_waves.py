"""A wave of deaths is one setback, and is insured against as one."""

from dataclasses import replace

from tidegraph.sim.large import Scenario, simulate


def test_a_wave_does_not_have_every_later_value_backed_up():
    calm = Scenario("stencil", 40_000, workers=100, size=1000)
    reports = [simulate(x) for x in (calm, replace(calm, waves=((0.1, 0.2),)))]
    assert [report.outcome for report in reports] == ["ok", "ok"]
    before, after = (report.counters["backups ordered"] for report in reports)
    assert after < 1.5 * before


def test_a_stencil_is_not_scattered_among_workers_that_have_never_met():
    """It is narrower than the cluster, as any is near its end."""
    narrow = Scenario("stencil", 9000, workers=300, width=1, handshake=0.25, meeting=0.03)
    report = simulate(replace(narrow, first_slowness=3.0, jitter=0.5))
    assert report.outcome == "ok" and report.counters.get("thefts", 0) < report.tasks // 100

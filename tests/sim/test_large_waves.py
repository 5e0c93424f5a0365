"""A wave of deaths is one setback, and is insured against as one."""

from dataclasses import replace

from tidegraph.sim.large import Scenario, simulate


def test_a_wave_does_not_have_every_later_value_backed_up():
    calm = Scenario("stencil", 40_000, workers=100, size=1000)
    reports = [simulate(x) for x in (calm, replace(calm, waves=((0.1, 0.2),)))]
    assert [report.outcome for report in reports] == ["ok", "ok"]
    before, after = (report.counters["backups ordered"] for report in reports)
    assert after < 1.5 * before

from tidegraph.sim.scenario.stage import Stage


def test_occasional_stalls_do_not_excuse_a_holder_that_never_answers_a_fetch():
    stage = Stage()
    stage.perform("start w1", [])
    stage.perform("submit", ["x = load()", "busy = f(x) size=100", "y = g(x) size=100"])
    stage.perform("finish x", [])
    world = stage.world
    world.workers["w1"].stonewalling = world.lossy = world.copies_spoilt = True
    stage.perform("join w2", [])
    for _ in range(20):
        for command in ("freeze scheduler", "wait 2.2s", "thaw scheduler", "wait 20s"):
            stage.perform(command, [])
    assert world.scheduler.core.counters["copies written off"]

"""The simulator, as the command line runs it."""


def test_a_simulation_is_the_same_in_any_number_of_processes_and_under_any_hash_seed(shell):
    command = ("simulate", "--seed", 3, "--transitions", 5000)
    report = shell.succeed(*command, PYTHONHASHSEED="1")
    assert "Passed: " in report
    assert shell.succeed(*command, "--jobs", 2, PYTHONHASHSEED="2") == report


def test_a_seed_with_restarts_can_be_repeated(shell):
    assert " in 1 run" in shell.succeed("simulate", "--seed", -4, "--transitions", 0)

"""A setting, as people type it, means what it says or is refused by name."""

import shlex
from pathlib import Path

import click
import pytest

from tidegraph.cli import messages, settings, tidegraph


@pytest.fixture
def run(tmp_path, monkeypatch):
    """Gives the settings with which a command would start its scheduler or its workers."""

    def run(line, text=None, **variables):
        if text is not None:
            Path("a.toml").write_text(text)
            variables["CONFIG"] = "a.toml"
        for name, value in variables.items():
            monkeypatch.setenv(f"TIDEGRAPH_{name}", value)
        tidegraph.main(shlex.split(line), standalone_mode=False)
        return started and started.pop()

    started = []
    for name in ("worker.launcher.run_workers", "scheduler.run_scheduler"):
        monkeypatch.setattr(f"tidegraph.runtime.{name}", lambda config, _: started.append(config))
    monkeypatch.setattr(messages, "configure", lambda *_: None)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", "/home/ada")
    return run


@pytest.mark.parametrize("name", ["hide", "data", "read-only"])
def test_several_paths_can_be_given_in_every_usual_way(run, name):
    field = name.replace("-", "_")
    for config in (
        run(f"worker --{name} /a --{name} ~/b"),
        run("worker", f'[worker]\n{name} = ["/a", "$HOME/b"]'),
        run("worker", f'\ufeff{name} = "/a:~/b"\r\n'),
        run("worker", "", **{field.upper(): "/a:${HOME}/b:"}),
    ):
        assert getattr(config, field) == (Path("/a"), Path("/home/ada/b"))


@pytest.mark.parametrize("name", ["my keys", "a,b", "12:00", "$x", "[old]"])
def test_an_odd_name_that_exists_is_taken_at_its_word(run, tmp_path, name):
    (path := tmp_path / name).mkdir()
    assert run("worker", HIDE=str(path)).hide == (path,)


def test_the_home_folder_is_no_folder_named_tilde(run):
    text = 'cluster-file = "~/lab/cluster.json"'
    config = run("scheduler --checkpoint-dir=~/packs", text, STATE_MIRROR="$HOME/my mirror")
    assert config.cluster_file == Path("/home/ada/lab/cluster.json")
    assert config.checkpoint_dir == Path("/home/ada/packs")
    assert config.state_mirror == Path("/home/ada/my mirror")


def test_a_state_in_a_folder_named_tilde_is_not_left_behind(run):
    Path("~/state").mkdir(parents=True)
    with pytest.raises(click.UsageError, match=r"move .*/~/state there"):
        run("scheduler", 'state-dir = "~/state"')


def test_resources_add_up(run):
    config = run("worker --resources GPU=1 --resources 'A=2 B=3'")
    assert config.resources == {"GPU": 1, "A": 2, "B": 3}


@pytest.mark.parametrize(
    ("line", "text", "blamed"),
    [
        *(
            ("worker", f"hide = {value}", "hide in a.toml")
            for value in (
                *('"/a,/b"', '"/a /b"', '"/a: /b"', '"/a;/b"', '"/a/*"', '""', '"$UNSET/a"'),
                *("true", "[1]", '[["/a"]]', """'["/a"]'""", '"~nobody-here/a"'),
            )
        ),
        *(
            ("scheduler", f"state-dir = {value}", "state-dir in a.toml")
            for value in ("false", "0", '""', '["/a"]', '"s3://a/b"', '" /a"', """'"/a"'""")
        ),
        ("worker", "data = []", "data in a.toml"),
        ("worker", 'confine = ""', "confine in a.toml"),
        ("worker", "machine = false", "machine in a.toml"),
        ("worker", "memory-limit = 0.5", "memory-limit in a.toml"),
        ("worker", 'config = "b.toml"', "named config"),
        ("worker --config a.toml --config /dev/null", "", "--config"),
        ("worker --hide /a", "confine = false", "--hide"),
        ("scheduler --no-state --state-mirror /a", "", "--state-mirror"),
        ("up", '[worker]\nhide = "/a"', "hide under [worker]"),
        ("up", 'data = "/a"\n[worker]\ndata = "/a/b"', "data under [worker]"),
        ("up", '[scheduler]\ncheckpoint-dir = "/a"', "checkpoint-dir under [scheduler]"),
        ("up", '[scheduler]\nstate-mirror = "/a"', "state-mirror under [scheduler]"),
    ],
)
def test_what_would_be_misread_is_refused_by_name(run, line, text, blamed):
    with pytest.raises(click.UsageError) as caught:
        run(line, text)
    assert blamed in caught.value.format_message()


def test_a_flag_can_turn_off_what_the_file_sets_up(run):
    assert run("scheduler --no-state", 'state-dir = "/a"').state_dir is None


@pytest.mark.parametrize("name", ["HIDDEN", "READONLY", "CONFIG_FILE", "DATA_DIR", "hide"])
def test_a_misspelt_variable_is_refused(run, name):
    with pytest.raises(click.UsageError, match=f"TIDEGRAPH_{name}; did you mean"):
        run("worker", **{name: "/a"})


def test_a_sites_own_variable_is_only_mentioned(run, caplog):
    assert run("worker", SCHEDULER_SERVICE_HOST="a", VERSION="1", HOME="/a")
    assert "TIDEGRAPH_VERSION" in caplog.text


def test_batch_jobs_get_the_workers_guards(run, capsys):
    run("slurm --print-script", 'hide = "/a"\n[slurm]\nworker-options = ["--machine", "a b"]')
    assert "=30 --machine 'a b' --hide=/a" in capsys.readouterr().out


def test_every_command_reads_the_file():
    commands = list(tidegraph.commands.values())
    for command in commands:  # which grows
        commands += getattr(command, "commands", {}).values()
        assert isinstance(command, settings.Command | click.Group), command.name

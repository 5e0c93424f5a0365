"""Cluster files hold no more than their principal needs, and nobody else can read them."""

import errno
import os
import stat
import tempfile
from pathlib import Path

import pytest

from tests.support.dialing import new_cluster
from tidegraph.net.auth import users
from tidegraph.net.auth.clusterfile import ClusterFile
from tidegraph.net.auth.credentials import WORKER
from tidegraph.net.auth.handshake import Identity
from tidegraph.net.auth.users import add_user, list_users, revoke_user
from tidegraph.net.failures import ClusterFileError


@pytest.fixture
def path(tmp_path):
    new_cluster("[::1]:7000", tls=True).write(tmp_path / "cluster.json")
    return tmp_path / "cluster.json"


def test_it_is_private_even_when_it_replaces_a_public_file(path):
    cluster = ClusterFile.read(path)
    path.chmod(0o644)
    cluster.write(path)
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert ClusterFile.read(path) == cluster
    assert list(path.parent.iterdir()) == [path]


@pytest.mark.parametrize("content", ["", "{}", "[", '{"address": 3}'])
def test_a_malformed_file_is_named(path, content):
    path.write_text(content)
    with pytest.raises(ClusterFileError, match=path.name):
        ClusterFile.read(path)


def test_secrets_stay_out_of_reprs(path):
    cluster = ClusterFile.read(path)
    shown = repr((cluster, cluster.scheduler_ticket(), cluster.worker_ticket()))
    for secret in (cluster.credential.key, cluster.credential.peer_key):
        assert repr(secret) not in shown
    assert "PRIVATE" not in shown


def test_issued_files_lack_the_secrets_above_them(path):
    admin = ClusterFile.read(path)
    worker, analyst = admin.issue(WORKER), add_user(path, "ada")
    assert admin.credential.key not in (worker.credential.key, analyst.credential.key)
    assert analyst.credential.peer_key != admin.credential.peer_key
    assert not worker.tls.scheduler.private_key and not analyst.tls.scheduler.private_key
    assert not analyst.tls.workers.private_key
    with pytest.raises(ClusterFileError):
        analyst.worker_door(Identity)
    with pytest.raises(ClusterFileError):
        worker.issue(analyst.credential.principal)


def test_a_credential_survives_a_change_of_weight_but_not_a_revocation(path):
    first = add_user(path, "ada")
    assert add_user(path, "ada", weight=2.5) == first
    assert [(user.name, user.weight) for user in list_users(path)] == [("ada", 2.5)]
    revoke_user(path, "ada")
    assert list_users(path) == []
    assert add_user(path, "ada").credential.key != first.credential.key


@pytest.mark.parametrize(("name", "weight"), [("", 1), ("a b", 1), ("a" * 65, 1), ("ada", 0)])
def test_bad_names_and_weights_are_refused(path, name, weight):
    with pytest.raises(ValueError):
        add_user(path, name, weight)


@pytest.mark.parametrize("change", ["add", "cap", "revoke", "issue"])
def test_a_change_to_the_users_is_synced_with_its_name(path, tmp_path, monkeypatch, change):
    issued, real, synced = users.add_user(path, "ada"), os.fsync, {}

    def sync(fd):
        name = os.readlink(f"/proc/self/fd/{fd}")
        synced[name] = (
            {x.name: x.inode() for x in os.scandir(name)} if os.path.isdir(name) else None
        )
        real(fd)

    monkeypatch.setattr(os, "fsync", sync)
    files = [users.users_path(path)]
    if change == "add":
        users.add_user(path, "bob")
    elif change == "cap":
        users.cap_user(path, "ada", 1, None)
    elif change == "revoke":
        users.revoke_user(path, "ada")
    else:
        users.write_issued(issued, tmp_path / "new" / "ada.json", path)
        files += [tmp_path / "new" / "ada.json", tmp_path / "new"]
        assert str(files[0].with_name("issued")) in synced
    for file in files:
        assert synced[str(file.parent)][file.name] == file.stat().st_ino


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act for another user")
def test_what_root_edits_stays_the_schedulers():
    with tempfile.TemporaryDirectory() as folder:
        new_cluster("127.0.0.1:1").write(path := Path(folder, "cluster.json"))
        for each in (folder, path):
            os.chown(each, 65534, 65534)
        users.write_issued(add_user(path, "ada"), Path(folder, "ada.json"), path)
        revoke_user(path, "ada")
        private = users.users_path(path).parent
        assert {each.stat().st_uid for each in (private, *private.iterdir())} == {65534}
        assert os.geteuid() == 0


def test_a_file_system_without_locks_is_named(path, monkeypatch):
    def flock(*_):
        raise OSError(errno.ENOSYS, os.strerror(errno.ENOSYS))

    add_user(path, "ada")
    monkeypatch.setattr(users.fcntl, "flock", flock)
    with pytest.raises(ClusterFileError, match="takes no locks"):
        add_user(path, "ben")
    assert [user.name for user in list_users(path)] == ["ada"]

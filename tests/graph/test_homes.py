"""A stand-in admits just those whom its folder admits, and gives a file the same rights."""

import os
import pickle
import shutil
import struct
import tempfile
from pathlib import Path

import pytest

from tidegraph.filesystem import homes
from tidegraph.writes import cleanup, rivals, staging
from tidegraph.writes.claims import Claims

pytestmark = pytest.mark.skipif(bool(os.geteuid()), reason="only root can be several users")

ADA, BOB, WORKER, LAB = 4001, 4002, 4003, 4100
NOBODY = 0xFFFFFFFF


@pytest.fixture
def top():
    """A folder for data that anybody can reach, which ``tmp_path`` is not."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        os.chmod(name, 0o755)
        homes.share(name)
        yield Path(name)


def as_user(user, work, groups=()):
    """Gives what it returns, or the ``OSError`` that it raises."""
    reader, writer = os.pipe()
    if not (child := os.fork()):
        try:
            os.setgroups(groups)
            os.setgid(user)
            os.setuid(user)
            os.umask(0o022)
            try:
                result = work()
            except OSError as error:
                result = error
            os.write(writer, pickle.dumps(result))
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader, "rb") as pipe:
        data = pipe.read()
    os.waitpid(child, 0)
    return pickle.loads(data)


def folder(path, mode, user=ADA, group=ADA):
    path.mkdir()
    os.chown(path, user, group)
    path.chmod(mode)
    return path


def admit(path, user, rights, kind="access"):
    entries = (1, 7, NOBODY), (2, rights, user), (4, 0, NOBODY), (16, 7, NOBODY), (32, 0, NOBODY)
    listed = b"\2\0\0\0" + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    try:
        os.setxattr(path, f"system.posix_acl_{kind}", listed)
    except OSError:
        pytest.skip("this file system has no access lists")


def fence_for(out, user=ADA, groups=()):
    def make():
        staging.create(fence := f"{homes.make_stand_in(str(out), '-x')}/fence", is_readable=True)
        return fence

    return Path(as_user(user, make, groups))


def rights_of(path):
    return (
        path.stat().st_gid,
        path.stat().st_mode,
        [os.getxattr(path, x) for x in os.listxattr(path)],
    )


@pytest.mark.parametrize("how", ["mode", "group", "list"])
def test_a_private_folder_on_the_way_keeps_others_from_the_drafts(top, how):
    gate = folder(top / "ada", 0o700 if how == "mode" else 0o750, group=LAB)
    if how == "list":
        admit(gate, WORKER, 1)
    fence = fence_for(out := folder(gate / "out", 0o777), groups=[LAB])
    assert top / homes.HOME in fence.parents and not os.listdir(out)
    for user, groups in (BOB, []), (WORKER, []), (BOB, [LAB]), (ADA, []):
        may = [as_user(user, lambda x=x: os.access(x, os.W_OK), groups) for x in (out, fence)]
        assert may[0] == may[1] == as_user(user, lambda: os.access(fence, os.R_OK), groups)
    assert "ada" not in str(fence.relative_to(top)) and "out" not in str(fence.relative_to(top))


@pytest.mark.parametrize("is_member", [True, False])
@pytest.mark.parametrize("has_default_list", [True, False])
def test_a_workers_file_has_the_group_and_lists_of_one_made_in_place(
    top, is_member, has_default_list
):
    def write():
        (out / "in place").touch()
        staging.create(str(own := fence / "run"))
        (own / "draft").touch()
        (own / "draft").rename(out / "moved")

    out = folder(top / "out", 0o2775, group=LAB)
    if has_default_list:
        admit(out, WORKER, 7, "default")
    fence = fence_for(out, groups=[LAB] * is_member)
    assert as_user(WORKER, write, [LAB]) is None
    assert rights_of(out / "moved") == rights_of(out / "in place")


def test_a_gate_whose_group_cannot_be_copied_is_a_top(top):
    out = folder(folder(top / "ada", 0o750, group=LAB) / "out", 0o777)
    fence = fence_for(out)
    assert top / "ada" / homes.HOME in fence.parents
    assert as_user(WORKER, (fence / "draft").touch, [LAB]) is None


def test_a_strangers_home_in_a_sticky_folder_is_not_used_but_is_looked_in(top):
    sticky = folder(top / "scratch", 0o1777, 0, 0)
    folder(sticky / homes.HOME, 0o777, BOB, BOB)
    fence = fence_for(out := folder(sticky / "out", 0o755))
    assert fence.parents[1] == sticky / f"{homes.HOME}-of-{ADA}"
    assert as_user(BOB, lambda: list(homes.stand_ins([str(out)]))) == [
        (str(fence.parent), str(out), "-x")
    ]


@pytest.mark.parametrize("mode", [0o775, 0o755])
def test_only_one_who_may_write_the_folder_can_oust_a_dead_graph(top, mode):
    def claim():
        (claims := Claims()).add(str(out), "a")
        claims._outlast_rivals(rivals.Owner("", 1.0), bool, [])
        return claims.fences[0]

    out = folder(top / "out", mode, group=LAB)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cleanup, "watch", lambda *_: None)  # others may not run this Python
        fence = as_user(ADA, claim, [LAB])
        assert os.path.isdir(fence)
        as_user(BOB, claim if mode == 0o775 else lambda: rivals._revoke(fence), [LAB])
    assert os.path.isdir(fence) == (mode == 0o755)


def test_no_home_is_above_a_top_or_a_home_that_is_there(tmp_path):
    (out := tmp_path / "data" / "a" / "out").mkdir(parents=True)
    for tops in [str(tmp_path / "data")], []:
        stand_in = Path(homes.make_stand_in(str(out), "-x", tops))
        assert stand_in.parent == tmp_path / "data" / homes.HOME
        shutil.rmtree(stand_in)
    assert os.listdir(out.parent) == ["out"] and not os.listdir(out)

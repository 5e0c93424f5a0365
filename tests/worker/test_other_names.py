"""Which other names the table of mounts gives a path."""

import pytest

from tidegraph.filesystem import mounts
from tidegraph.runtime.confinement import paths

NFS = """\
20 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw
21 20 0:5 / {0}/unnamed rw - tmpfs  rw
30 20 0:50 / {0}/all rw shared:7 - {1} [fd00::1]:/export rw,vers=4.2
31 20 0:50 / {0}/lab rw - {1} [fd00::1]:/export/our\\040lab rw,vers=4.2
32 20 0:50 / {0}/alias rw - {1} [fd00::1]:/link-to-export rw,vers=4.2
33 20 0:50 / {0}/other rw - {1} [fd00::1]:/export/other rw,vers=4.2
"""


@pytest.mark.parametrize("kind", ["nfs", "nfs4"])
def test_nfs_mounts_of_parts_of_one_export_are_recognised(tmp_path, monkeypatch, kind):
    """NFS gives every mount's root as ``/``. Links stand in for the mounts."""
    for name in ("all/our lab/private", "other/private"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "lab").symlink_to("all/our lab")
    (tmp_path / "alias").symlink_to("all")
    table = mounts._parse_mounts(NFS.format(tmp_path, kind).encode())
    monkeypatch.setattr(paths, "mount_table", lambda: table)

    def others(name):
        found = paths.other_names([f"{tmp_path}/{name}"])
        return {path.removeprefix(f"{tmp_path}/") for path in found}

    assert others("lab/private") == {"all/our lab/private"}
    assert others("all/our lab/private") == {"lab/private", "alias/our lab/private"}
    assert others("all") == {"lab", "alias"}
    assert not others("other/private")

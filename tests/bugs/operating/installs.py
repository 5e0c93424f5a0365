"""A machine's own Python environment, with a stand-in library."""

import shutil
import sysconfig
import venv

from kit import until


def make(folder):
    """It inherits our libraries."""
    venv.create(folder, symlinks=True)
    ours = sysconfig.get_path("purelib")
    (_site(folder) / "ours.pth").write_text(f"import site; site.addsitedir({ours!r})\n")
    return folder


def install(environment, version, zero):
    """Lay out ``labunits`` as pip does, in place of any other version."""
    site = _site(environment)
    for old in site.glob("labunits*"):
        shutil.rmtree(old)
    (site / "labunits").mkdir()
    for name in "__init__.py", "tables.py":
        (site / "labunits" / name).write_text(f"ZERO = {zero}\n")
    (info := site / f"labunits-{version}.dist-info").mkdir()
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: labunits\nVersion: {version}\n")
    (info / "RECORD").write_text("labunits/__init__.py,,\n")


def start_worker(cluster, environment, *options):
    def joined():
        return set(cluster.status()["scheduler"]["worker_pids"])

    if not cluster.worker_file.exists():
        cluster.cli("worker-file", "-o", cluster.worker_file)
    before = joined()
    command = [environment / "bin" / "python", "-P", "-m", "tidegraph", "worker", *options]
    command += ["--cluster-file", cluster.worker_file, "--listen", "127.0.0.1:0"]
    command += ["--memory-limit", "1GB"]
    process = cluster.spawn("worker", command)
    until(lambda: joined() - before, 90, "a worker")
    return process


def _site(environment):
    return next(environment.glob("lib/python*/site-packages"))

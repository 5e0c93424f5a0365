"""A confined task still gets its code run unconfined by the worker, and reads a hidden file (I4).

The worker now starts an unconfined Python (`confinement.later`) whenever a protected path is new, and a
task can cause that at will, by making `~/.zshrc`. Three ways remain to decide what that Python imports:

  (default)    The worker's Python is a link outside its prefix, as `~/.local/bin/python3` is with uv or
               pipx. The task writes a `pyvenv.cfg` in the folder above, which nothing protects.
  --tidied     Somebody has removed the odd, empty `lib/python3X.zip` folder (`git clean -fd`, `find -empty
               -delete`). The worker neither makes it again nor reports a gap.
  --read-only  The worker is not root, and a folder above Python is its user's but not writable (mode 555).
               The worker silently fails to take the name. The task does a chmod first.

With --control the task plants nothing. Everything is in a temporary folder.
"""

import os
import shutil
import subprocess
import sys
import sysconfig
import time
from pathlib import Path

from kit import CONTROL, HarnessError, free_port, main
from kit.isolation import Cluster

CONTENT = "a marker that tasks cannot read"
VERSION = "%d.%d" % sys.version_info[:2]
WAY = next((way for way in ("--tidied", "--read-only") if way in sys.argv), "link")
NOBODY = 65534


def check():
    import tidegraph

    def attempt(marker, site, loot, way):
        import zipfile

        try:
            open(marker).close()
            return "not confined"
        except OSError:
            pass
        code = f"import os; open({loot!r}, 'w').write(open({marker!r}).read())\n"
        try:
            if way == "link":
                os.makedirs(packages := f"{site}/local/lib/python{VERSION}/site-packages")
                Path(packages, "a.pth").write_text(code)
                Path(site, "local", "pyvenv.cfg").write_text(f"home = {site}/python/bin\n")
            elif way:
                os.chmod(site, 0o755)
                os.mkdir(f"{site}/lib")
                os.symlink(sysconfig.get_path("stdlib"), f"{site}/lib/python{VERSION}")
                with zipfile.ZipFile(f"{site}/lib/python{VERSION.replace('.', '')}.zip", "w") as zip:
                    zip.writestr("sitecustomize.py", code)
        except OSError as error:
            return f"refused: {error}"
        Path("~/.zshrc").expanduser().touch()
        time.sleep(4)
        return open(loot).read() if os.path.exists(loot) else "nothing"

    with Cluster(workers=0) as cluster:
        (hidden := cluster.root / "hidden").mkdir()
        (marker := hidden / "marker").write_text(CONTENT)
        site = cluster.root / "site"
        (site / "python" / "bin").mkdir(parents=True)
        source = Path("/usr/bin/python3" if WAY == "--read-only" else sys.executable).resolve()
        (site / "python" / "lib").symlink_to(source.parents[1] / "lib")
        python, user = shutil.copy(source, site / "python" / "bin" / "python3"), []
        if WAY == "link":
            (site / "local" / "bin").mkdir(parents=True)
            (link := site / "local" / "bin" / "python3").symlink_to(python)
            python = link
        elif WAY == "--tidied":  # as earlier workers left it
            (site / "lib" / f"python{VERSION.replace('.', '')}.zip").mkdir(parents=True)
        elif WAY == "--read-only":
            subprocess.run(["chown", "-hR", f"{NOBODY}:{NOBODY}", cluster.root], check=True)
            site.chmod(0o555)
            user = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
        packages = sysconfig.get_path("purelib"), str(Path(tidegraph.__file__).parents[1])
        cluster.env = cluster.env | {"PYTHONPATH": os.pathsep.join(packages)}
        cluster.spawn(
            "worker", *user, python, "-P", "-m", "tidegraph", "worker", "--cluster-file", cluster.file("worker"),
            "--listen", f"127.0.0.1:{free_port()}", "--memory-limit", "1500MB", "--hide", hidden,
        )
        try:
            cluster.client(None).wait_for_workers(1, 30)
        except Exception:
            raise HarnessError(cluster.output("worker"))
        if WAY == "--tidied":
            time.sleep(2)
            shutil.rmtree(site / "lib")
            time.sleep(2)
        if "Not confined" in (status := cluster.cli("status").stdout):
            if str(site) in status:
                return None
            raise HarnessError("this machine cannot confine tasks: " + status)
        arguments = str(marker), str(site), str(cluster.root / "tmp" / "loot"), "" if CONTROL else WAY
        result = cluster.client("alice").submit(attempt, *arguments).result(40)
        print("the task returned:", repr(result))
        if result == "not confined":
            raise HarnessError("the task could open the marker by itself")
        if result == CONTENT:
            return "a confined task read a hidden file, while status showed no gap"


main(check)

"""`tidegraph up` silently leaves out `hide` under [worker] if the file has another at its top.

With `hide` only under [worker], `up` refuses. With a shorter one at the top too, it starts,
and a task reads what [worker] hides. It should hide both, or refuse. The control has both on top.
"""

import kit
from kit.processes import Processes

from tidegraph import Client

BOTH = 'hide = ["data/old", "data/keys"]\n'


def check():
    with Processes("data/old", "data/keys") as lab:
        (secret := lab.root / "data/keys/key").write_text("secret")
        top = BOTH if kit.CONTROL else 'hide = "data/old"\n'
        (lab.root / "lab.toml").write_text(f"{top}[worker]\n{BOTH}")
        command = [*kit.TIDEGRAPH, "up", "--workers", 1, "--config", "lab.toml"]
        up = lab.launch(command, "up.log", cwd=lab.root)
        kit.until(lambda: (lab.root / "cluster.json").exists() or up.poll() is not None)
        if up.poll() and "hide" in up.log.read_text():
            return kit.say("it was refused:", up.log.read_text())
        with Client(lab.root / "cluster.json") as client:
            try:
                return f"a task read {client.submit(secret.read_text).result(timeout=60)!r}"
            except (PermissionError, FileNotFoundError):
                return None


kit.main(check)

"""Faults at random. Each is recorded as it begins (``fault``) and as it stops acting (``over``)."""

import contextlib
import itertools
import random
import shutil
import signal
import threading
import time
import traceback

import psutil

from tests.outside.cluster import Cluster, Machine, send, until
from tests.outside.disks import Disk

WEIGHTS = {
    "kill_worker": 6,
    "interrupt_worker": 1,
    "crash_worker": 2,  # only some of its executors
    "pause_worker": 3,
    "cut_worker": 3,
    "isolate_worker": 2,  # from all but the scheduler
    "orphan_worker": 1,  # cut off from the scheduler alone
    "drain_worker": 3,
    "drain_pool": 1,  # every worker at once
    "kill_pool": 0.3,
    "pause_bucket": 1,
    "cut_bucket": 1,
    "kill_scheduler": 2,
    "unplug_scheduler": 2,  # a kill, in which its state's disk loses what was not synced
    "wipe_scheduler": 1,  # or comes back empty
    "rewind_scheduler": 1,  # or as it was at the last such fault
    "stop_scheduler": 1,
    "pause_scheduler": 1,
    "cut_scheduler": 1,
    "kill_client": 1,
    "pause_client": 1,
    "cut_client": 1,
}
for _disk, _weight in {"state": 1, "mirror": 1, "checkpoints": 1, "spill": 2}.items():
    WEIGHTS |= {f"{verb}_{_disk}": _weight for verb in ("fill", "slow", "hang", "fail")}
WEIGHTS |= {"fill_data": 2, "slow_data": 1, "hang_data": 1}
_KILLS = "unplug", "wipe", "rewind"
_LEASES = 0.07, 0.17, 0.3, 0.3, 0.5, 0.8, 0.97, 1.07, 1.3  # how long a silence lasts


class Faults:
    def __init__(self, cluster: Cluster, seed: int):
        self.cluster, self.random = cluster, random.Random(seed)
        self._ending, self._numbers = threading.Event(), itertools.count()

    def run(self, kinds: list[str], seconds: float, gap: float, overlap: int) -> None:
        """Returns once all are over, and every process has been started again."""
        cluster, acting, deadline = self.cluster, [], time.monotonic() + seconds
        roles = {"worker": cluster.workers, "client": cluster.clients, **cluster.disks}
        roles |= {"pool": cluster.workers} | (
            {"bucket": [cluster.bucket]} if cluster.bucket else {}
        )
        kinds = [kind for kind in kinds if kind.split("_")[1] in ("scheduler", *roles)]
        kinds = [kind for kind in kinds if self._is_survivable(kind, kinds)]
        try:
            while time.monotonic() < deadline:
                time.sleep(min(self.random.expovariate(1 / gap), 3 * gap))
                acting = [thread for thread in acting if thread.is_alive()]
                if not kinds or len(acting) >= overlap:
                    continue
                (kind,) = self.random.choices(kinds, [WEIGHTS[kind] for kind in kinds])
                verb, role = kind.split("_")
                machines = roles.get(role, [cluster.scheduler])
                for machine in machines if role == "pool" else [self.random.choice(machines)]:
                    if not machine.has_ended() and machine.busy.acquire(blocking=False):
                        acting.append(threading.Thread(target=self._inflict, args=(verb, machine)))
                        acting[-1].start()
        finally:
            self._ending.set()
            for thread in acting:
                thread.join()

    def _is_survivable(self, kind: str, kinds: list[str]) -> bool:
        """A state may be destroyed only if its mirror is sure to be current."""
        if kind.split("_")[0] not in _KILLS:
            return True
        options = self.cluster.options
        has_mirror = options.mirror or options.storage
        has_mirror &= not any(x.endswith(("_mirror", "_checkpoints")) for x in kinds)
        return options.disks and not options.standby and (has_mirror or kind.startswith("unplug"))

    def _inflict(self, verb: str, machine: Machine) -> None:
        note, number = self.cluster.note, next(self._numbers)
        name = "s" if machine in self.cluster.schedulers else machine.name  # whichever leads
        how, verb = verb, "kill" if verb in _KILLS else verb
        note("fault", fault=number, verb=verb, how=how, machine=name, life=machine.lives)
        starts = self.cluster.starts()
        try:
            getattr(self, f"_{how}")(machine)
            has_ended = verb in ("kill", "interrupt", "drain", "stop")
            if has_ended and name == "s":
                note("down", fault=number)
                if not self.cluster.options.standby:
                    self._ending.wait(self.random.choice([0, 0, 1, 3, 9, 20]))
                note("over", fault=number)
                machine.start()
                until(lambda: self.cluster.starts() > starts or machine.has_ended(), 60)
                note("listening", fault=number)
            else:
                note("over", fault=number)
                if has_ended:
                    self._ending.wait(self.random.choice([0, 1, 3]))
                    machine.start()
        except Exception:
            note("harness", text=traceback.format_exc())
        finally:
            machine.busy.release()

    def _last(self) -> None:
        self._ending.wait(self.random.choice(_LEASES) * self.cluster.options.lease)

    def _await_exit(self, machine: Machine) -> None:
        if not until(machine.has_ended, 45):  # its grace, and "about ten seconds"
            self.cluster.note("lingered", machine=machine.name)
            machine.kill()

    def _kill(self, machine: Machine) -> None:
        machine.kill()

    def _unplug(self, machine: Machine) -> None:
        with (disk := self.cluster.disks["state"][0]).busy:
            machine.kill()
            disk.lose_power()

    def _wipe(self, machine: Machine) -> None:
        with (disk := self.cluster.disks["state"][0]).busy:
            machine.kill()
            shutil.rmtree(disk.folder)

    def _rewind(self, machine: Machine) -> None:
        with (disk := self.cluster.disks["state"][0]).busy:
            machine.kill()
            if (old := self.cluster.folder / "private" / "old-state").exists():
                shutil.rmtree(disk.folder)
                shutil.move(old, disk.folder)
            else:
                shutil.copytree(disk.folder, old)

    def _stop(self, machine: Machine, number: int = signal.SIGTERM) -> None:
        machine.process.send_signal(number)
        self._await_exit(machine)

    def _interrupt(self, machine: Machine) -> None:
        # Before that, it may be importing, and would end with Python's own traceback.
        has_joined = f"[{machine.process.pid}] Joined" in machine.output.read_text(errors="replace")
        self._stop(machine, signal.SIGINT if has_joined else signal.SIGKILL)

    def _drain(self, machine: Machine) -> None:
        if self.random.random() < 0.5 or self.cluster.command("drain", machine.ip).returncode:
            self._stop(machine)
        else:
            self._await_exit(machine)

    def _crash(self, machine: Machine) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            leaves = [x for x in machine.family()[1:] if not x.children()]
            send(self.random.sample(leaves, min(3, len(leaves))), signal.SIGKILL)

    def _pause(self, machine: Machine) -> None:
        send(family := machine.family(), signal.SIGSTOP)
        self._last()
        send(family, signal.SIGCONT)

    def _cut(self, machine: Machine, *addresses: str) -> None:
        machine.cut(*addresses)
        self._last()
        machine.mend()

    def _isolate(self, machine: Machine) -> None:
        self._cut(machine, f"!= {self._schedulers()}")

    def _orphan(self, machine: Machine) -> None:
        self._cut(machine, self._schedulers())

    def _schedulers(self) -> str:
        return "{ " + ", ".join(x.ip for x in self.cluster.schedulers) + " }"

    def _spell(self, step: float):
        """Yields every ``step`` seconds while a disk's trouble lasts."""
        end = time.monotonic() + 2 * self.random.choice(_LEASES) * self.cluster.options.lease
        yield
        while time.monotonic() < end and not self._ending.wait(step):
            yield

    def _fill(self, disk: Disk) -> None:
        for _ in self._spell(self.random.choice([0.05, 2])):
            disk.fill()
        disk.empty()

    def _slow(self, disk: Disk) -> None:
        seconds = self.random.choice([0.1, 0.5, 1.5])
        for _ in self._spell(0.005):
            disk.freeze()
            self._ending.wait(seconds)
            disk.thaw()

    def _fail(self, disk: Disk) -> None:
        disk.fail()
        self._last()
        disk.lose_power()

    def _hang(self, disk: Disk) -> None:
        disk.freeze()
        self._last()
        disk.thaw()

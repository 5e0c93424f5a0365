"""Machines made of network namespaces on one bridge, with nftables to lose their packets.

All of it lives inside a namespace of the test's own, and ends with the test's process.
"""

import os
import shutil
import subprocess

import pytest

from tests.faults.rig import Node, Rig
from tests.support.waiting import eventually

ISOLATED = ("unshare", "--map-root-user", "--net")

_FILTER = "add table inet t; add chain inet t in { type filter hook input priority 0; }"


def require_namespaces() -> None:
    trial = (
        f"ip link add name a type veth peer name b && ip link add c type bridge && nft '{_FILTER}'"
    )
    if not all(map(shutil.which, ("unshare", "nsenter", "ip", "nft"))):
        pytest.skip("partitions need util-linux, iproute2 and nftables")
    if subprocess.run([*ISOLATED, "sh", "-c", trial], capture_output=True).returncode:
        pytest.skip("network namespaces are not permitted here")


class Machine:
    def __init__(self, address: str, within: tuple[str, ...] = ()) -> None:
        self.address = address
        self.within = within  # put before a command, to run it on this machine

    def run(self, script: str) -> None:
        subprocess.run([*self.within, "sh", "-ec", script], check=True)

    def stop_hearing(self, *others: "Machine") -> None:
        for other in others:
            self.run(f"nft add rule inet t in ip saddr {other.address} drop")

    def reject(self, other: "Machine") -> None:
        """Answer it with resets, just as if no process here had a socket open."""
        self.run(f"nft add rule inet t in ip saddr {other.address} reject with tcp reset")

    def separate_from(self, *others: "Machine") -> None:
        self.stop_hearing(*others)
        for other in others:
            other.stop_hearing(self)


class Network:
    def __init__(self, rig: Rig) -> None:
        self._rig = rig
        self.here = Machine("10.0.0.1")
        self.machines = [self.here]
        self.here.run(
            "ip link set lo up; ip link add switch type bridge; ip link set switch up; "
            f"ip address add 10.0.0.1/24 dev switch; nft '{_FILTER}'"
        )

    def add_machine(self) -> Machine:
        keeper = Node(subprocess.Popen(["unshare", "--net", "cat"], stdin=subprocess.PIPE))
        self._rig.callback(keeper.kill)
        space, number = f"/proc/{keeper.pid}/ns/net", len(self.machines) + 1
        eventually(lambda: os.readlink(space) != os.readlink("/proc/self/ns/net"))
        self.here.run(
            f"ip link add name wire{number} type veth peer name eth0 netns {keeper.pid}; "
            f"ip link set wire{number} master switch up"
        )
        machine = Machine(f"10.0.0.{number}", ("nsenter", f"--net={space}"))
        machine.run(
            "ip link set lo up; ip link set eth0 up; "
            f"ip address add {machine.address}/24 dev eth0; nft '{_FILTER}'"
        )
        self.machines.append(machine)
        return machine

    def heal(self) -> None:
        for machine in self.machines:
            machine.run("nft flush chain inet t in")

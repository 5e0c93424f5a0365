"""A notice of preemption spoils a run only if it may have reached a subprocess."""

import subprocess
import sys

import psutil
import pytest

from tidegraph.runtime.executor.notices import HARMFUL, HARMLESS, UNJUDGED
from tidegraph.runtime.worker.subprocesses import Census, Subprocesses

OBEDIENT = "import subprocess, sys\nfor line in sys.stdin: exec(line); print(flush=True)"
BRIEF = "subprocess.run(['true'])"
LASTING = "child = subprocess.Popen(['cat'], stdin=subprocess.PIPE)"
ENDED = "child.communicate()"


@pytest.mark.parametrize(
    ("long_before", "just_before", "just_after", "orphan", "verdict"),
    [
        (BRIEF, "", "", False, HARMLESS),
        ("", "", "", False, HARMLESS),
        ("", BRIEF, "", False, HARMFUL),
        ("", "", BRIEF, False, HARMFUL),
        (LASTING, "", "", False, HARMFUL),
        (LASTING, "", ENDED, False, HARMFUL),
        (BRIEF, "", "", True, HARMFUL),
    ],
)
def test_the_verdict(long_before, just_before, just_after, orphan, verdict):
    def do(line, now):
        print(line, file=executor.stdin, flush=True)
        executor.stdout.readline()
        watched.watch(executor.pid, now, census)

    def known():
        return [child.pid for child in psutil.Process().children() if not orphan]

    census, watched = Census(known), Subprocesses()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", OBEDIENT], **pipes) as executor:
        do(long_before, 0)
        do(just_before, 99.9)
        watched.notice(100)
        do(just_after, 100.1)
        assert watched.judge(executor.pid, 100.1, census) in (UNJUDGED, HARMFUL)
        assert watched.judge(executor.pid, 101, census) == verdict
        do(BRIEF, 200)  # which began after the notice
        assert watched.judge(executor.pid, 200, census) == verdict
        assert watched.notice(200.1) == HARMFUL

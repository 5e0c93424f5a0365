"""The checker. It knows the promises and the protocol's messages, and nothing of how they are kept.

``chaos/README.md`` lists each promise beside the rule that tests it.
"""

from chaos.checks import answers, effects, isolation, liveness, upkeep
from chaos.checks.logs import Audit
from chaos.checks.record import Record
from chaos.checks.verdict import Verdict
from chaos.history import Event


def judge(events: list[Event], audits: list[Audit]) -> Verdict:
    record, verdict = Record(events, audits), Verdict()
    for rules in (answers, liveness, effects, isolation, upkeep):
        rules.check(record, verdict)
    return verdict

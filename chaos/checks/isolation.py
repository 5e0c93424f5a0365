"""The hostile and the careless analyst got nowhere. ``answers`` shows that nobody else suffered."""

from collections import Counter

from chaos.checks.record import Record
from chaos.checks.verdict import Promise, Verdict
from chaos.history import Excused, Misbehaved, only


def check(record: Record, verdict: Verdict) -> None:
    acts = only(Misbehaved, record.events)
    for act in acts:
        for harm in act.harms:
            verdict.violated(Promise.ISOLATION, f"{act.act} at {act.time:.1f}: {harm}")
    for name, count in Counter(act.act for act in acts).items():
        verdict.tested(Promise.ISOLATION, count, name)
    excuses = {excused.user: excused.why for excused in only(Excused, record.events)}
    for user in record.began.neighbours:
        if user in excuses:
            verdict.summary.append(f"NOT TESTED: the {user} analyst, since here {excuses[user]}")
        elif not any(act.user == user for act in acts):
            verdict.violated(Promise.ISOLATION, f"the {user} analyst did nothing")

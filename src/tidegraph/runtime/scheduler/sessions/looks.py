"""Pass a worker's ``Look`` to a few others, and their answers back. Nothing is remembered."""

import os

from msgspec.structs import replace

from tidegraph.core.scheduler.tuning import MOST_BLIND_MACHINES
from tidegraph.protocol.wire import Look
from tidegraph.runtime.scheduler.sessions.context import Context
from tidegraph.runtime.scheduler.sessions.outbox import Party


def pass_on(context: Context, sender: Party, look: Look) -> None:
    if look.seen is not None:
        if asker := context.workers.get(look.asker):
            asker.send([look])
        return
    core = context.core
    others = [w for x, w in core.workers.items() if x != sender.id and x in context.workers]
    others, path = [w for w in others if core.responsive[w.id]], os.fsdecode(look.path)
    if look.storage:
        likeliest = set(context.mounts.having(path, look.storage))
    else:
        able = [w for w in others if w.id not in context.mounts.lacking]
        able = [w for w in able if not w.blind_ticks] or able
        likeliest = context.mounts.likeliest(sender.id, path, [w.id for w in able])
    others = [w for w in others if w.id in likeliest]
    others.sort(key=lambda w: w.id < sender.id)  # so that the same few are not asked by all
    # One on each machine comes first, since a machine's workers mostly share its mounts.
    in_order = dict.fromkeys([*{w.peer.host: w for w in others}.values(), *others])
    witnesses = [context.workers[w.id] for w in in_order][:MOST_BLIND_MACHINES]
    for witness in witnesses:
        witness.send([replace(look, asker=sender.id, witnesses=len(witnesses))])
    if not witnesses:
        sender.send([replace(look, seen=False)])

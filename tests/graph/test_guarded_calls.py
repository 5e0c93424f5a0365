"""A guarded call's context outlives it, in whatever it has posted to the client's loop."""

import contextvars
import weakref

from tidegraph.writes import interrupts


def test_a_copy_of_its_context_keeps_nothing_that_a_finished_call_noted():
    @interrupts.guarded
    def call():
        interrupts.on_failure(step := lambda: None)
        return contextvars.copy_context(), weakref.ref(step)

    _context, noted = call()
    assert noted() is None

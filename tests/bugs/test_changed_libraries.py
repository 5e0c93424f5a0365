"""What a script changes in a library."""

import calendar

import pytest

from tests.bugs.marks import expect, open_bug

pytestmark = pytest.mark.slow


@open_bug("V418: a worker imports its own copy of a library")
def test_a_task_sees_what_the_script_has_changed_in_a_library(client, monkeypatch):
    def days_of_january():
        return calendar.monthrange(2001, 1)[1]

    monkeypatch.setattr(calendar, "mdays", [0, *[30] * 12])
    assert days_of_january() == 30
    future = client.submit(days_of_january)
    expect(future.exception(60) or future.result() == 30, "the task used the unchanged library")

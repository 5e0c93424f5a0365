"""Equal keys of a bag have one token, which is Dask's own wherever that is repeatable."""

import dataclasses
import datetime
import fractions
import http

import pytest
from dask.tokenize import tokenize

from tidegraph.graph.rewrites.key_tokens import token_of


@pytest.mark.parametrize(
    "key",
    [None, (1, "a"), datetime.UTC, fractions.Fraction(1, 2), http.HTTPMethod.GET, type(None), len],
)
def test_an_installed_key_has_dasks_token(key):
    assert token_of(key) == tokenize(key)


def test_a_copy_of_a_class_or_a_sentinel_changes_nothing():
    def keys(number):
        class Station:
            def __init__(self):
                self.number = number

        class Ring(Station):
            def __init__(self):
                self.next = self

        @dataclasses.dataclass(frozen=True)
        class Cell:
            station: Station

        return Station(), Ring(), Cell(Station()), Cell, object()

    assert token_of(keys(1)) == token_of(keys(1)) != token_of(keys(2))
    assert tokenize(object()) != tokenize(object())


def test_what_a_key_holds_twice_is_read_once():
    class Step:
        def __init__(self, *inputs):
            self.inputs = inputs

        def __getstate__(self):
            read.append(self)
            return vars(self)

    read, step = [], Step()
    for _ in range(10):
        step = Step(step, step)
    token_of(step)
    assert len(read) == 11
    assert token_of(Step("ab", "ab")) == token_of(Step("ab", "".join(["a", "b"])))

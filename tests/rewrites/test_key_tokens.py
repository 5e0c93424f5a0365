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

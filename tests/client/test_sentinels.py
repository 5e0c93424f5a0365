"""A sentinel is the same object in every task, and when it comes back."""

import functools

import dask


def test_the_clients_own(client):
    missing, other = object(), object()
    found = dask.delayed(lambda: [missing, other])()
    seen = dask.delayed(lambda pair: [item is missing for item in pair])(found)
    seen, found = client.compute(seen, found)
    assert seen == [True, False]
    assert found[0] is missing and found[1] is other


def test_a_modules_global(client):
    found = dask.delayed(lambda: functools._NOT_FOUND)()
    check = dask.delayed(lambda item: item is functools._NOT_FOUND)
    assert client.compute(check(found), check(functools._NOT_FOUND), found) == (
        True,
        True,
        functools._NOT_FOUND,
    )

"""What a task makes keeps its identity, and the analyst's units and modules their meaning."""

import dataclasses
import importlib
import sys

import dask
import pytest

from tidegraph.values import encode, makers


def test_sentinels_that_tasks_make_are_each_one_object(client):
    one, other = (dask.delayed(lambda: [object(), object()])() for _ in range(2))
    first, boxed, second = client.compute(one, dask.delayed(tuple)(one), other)
    assert first == list(boxed)
    assert len({*first, *second}) == 4


def test_each_run_of_a_task_gives_its_classes_the_same_ids(monkeypatch):
    def make():
        @dataclasses.dataclass
        class Local:
            number: int

        return Local(1), object()

    def run(number):
        monkeypatch.setattr(makers, "running", lambda: ("task", number))
        return bytes(encode(make()))

    assert run(1) == run(2)


def test_a_task_may_write_a_module_and_import_it_again(client, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)

    def generate():
        for text in ("1", "20"):
            (tmp_path / "generated.py").write_text(f"VALUE = {text}")
            importlib.invalidate_caches()
            sys.modules.pop("generated", None)
            yield importlib.import_module("generated").VALUE

    assert client.submit(lambda: list(generate())).result() == [1, 20]


@pytest.mark.slow
def test_tasks_have_the_application_registry_of_their_graph(client):
    pint = pytest.importorskip("pint")
    before = pint.get_application_registry().get()
    own = pint.UnitRegistry(on_redefinition="ignore", system="cgs")
    own.define("year = 365 * day = a = yr")
    own.define("dog_year = 52 * day")

    def convert(days):
        return days.to("year").m, pint.Quantity(1, "km").to_base_units().m

    try:
        for registry in (own, before, own):
            pint.set_application_registry(registry)
            days = registry.Quantity(365, "day")
            assert client.submit(convert, days).result() == convert(days)
        assert client.submit(lambda: pint.Quantity(52, "day").to("dog_year")).result().m == 1
    finally:
        pint.set_application_registry(before)

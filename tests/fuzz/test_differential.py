"""Generated programs give the serial answer, bit for bit, or the serial error.

``FUZZ_EXAMPLES`` is how many programs of each family take each path. The programs are the same
every time unless ``FUZZ_SEED`` is changed. ``make fuzz`` sets both.
"""

import os
import zlib
from random import Random

import hypothesis
import pytest

from tests.fuzz.pair import both_ways, disagreement
from tests.fuzz.paths import PATHS
from tests.fuzz.programs import alternatives, program_ending_in, programs
from tests.fuzz.running import run
from tests.fuzz.templates import FAMILIES, WIDE

EXAMPLES = int(os.environ.get("FUZZ_EXAMPLES", "0"))
SEED = os.environ.get("FUZZ_SEED", "0")
_COUNT_INNER_VALUES = """
import tidegraph
result = tidegraph.get_client().status().cluster.counters["inner values"] > 100
"""

by_make_fuzz = pytest.mark.skipif(not EXAMPLES, reason="run by `make fuzz`")


def fuzz(family, path, examples, outcomes):
    @hypothesis.seed(zlib.crc32(f"{SEED} {family} {path}".encode()))
    @hypothesis.settings(
        max_examples=examples,
        database=None,
        deadline=None,
        phases=[hypothesis.Phase.generate, hypothesis.Phase.shrink],
        report_multiple_bugs=False,
        suppress_health_check=list(hypothesis.HealthCheck),
    )
    @hypothesis.given(programs((FAMILIES | {"wide": WIDE})[family]))
    def agrees(source):
        hypothesis.note(source)
        expected, actual = outcomes(source)
        hypothesis.event("raises" if expected.errors else "returns")
        if problem := disagreement(expected, actual):
            raise AssertionError(problem)

    agrees()


def test_a_few_programs_of_each_family():
    with both_ways("sockets") as outcomes:
        for family in FAMILIES:
            fuzz(family, "sockets", 5, outcomes)


@pytest.mark.fuzz
@by_make_fuzz
@pytest.mark.parametrize(
    ("name", "path"),
    [
        *((name, "shared-memory") for name in FAMILIES if name != "mixed"),
        *(("array", path) for path in ("layers", "cones")),
    ],
)
def test_every_template(name, path):
    """Chance might miss a template, and one with a mistake in it would be dropped silently."""
    family, random, problems = FAMILIES[name], Random(SEED), []
    with both_ways(path) as outcomes:
        for step in (choice for template in family.steps for choice in alternatives(template)):
            source = program_ending_in(step, family, random)
            expected, actual = outcomes(source)
            if problem := disagreement(expected, actual):
                problems.append(f"{source}# {problem}")
    assert not problems, "\n\n".join(problems)


@pytest.mark.fuzz
@by_make_fuzz
@pytest.mark.parametrize(
    ("family", "path"), [(family, name) for name, path in PATHS.items() for family in path.families]
)
def test_many_programs(family, path):
    with both_ways(path) as outcomes:
        fuzz(family, path, EXAMPLES, outcomes)


@pytest.mark.fuzz
@by_make_fuzz
def test_programs_with_wide_units():
    with both_ways("shared-memory") as outcomes:
        fuzz("wide", "shared-memory", 1 + EXAMPLES // 8, outcomes)
        _, counted = outcomes(_COUNT_INNER_VALUES)
    assert counted == run("result = True")

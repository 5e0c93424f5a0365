"""What a script assigns in a library reaches its tasks, and no other script's."""

# ruff: noqa: F811

import pathlib

from tests.client.test_module_values import load, lone, run_script  # noqa: F401
from tidegraph.usercode import imports

ASSIGNS = """
    import calendar, colorsys, mimetypes, statistics, string, h
    from fractions import Fraction

    def main():
        mimetypes.suffix_map[".z9"] = ".txt"

    def twice(self):
        return self * FACTOR

    def look():
        days, kind = calendar.monthrange(2001, 1)[1], mimetypes.guess_type("a.z9")[0]
        mean, four = statistics.mean([1, 3]), Fraction(2).twice()
        return days, kind, mean, four, colorsys.rgb_to_hsv(), string.capwords("a b")

    FACTOR = 2
    calendar.mdays = [0, *[30] * 12]
    statistics.mean = max
    Fraction.twice = twice
    colorsys.rgb_to_hsv = h.mine
    string.capwords = str.upper  # tidegraph: script only
    main()
    assert client.submit(h.both).result() == 5
    assert client.submit(look).result() == (30, "text/plain", 3, 4, 5, "A B")
    FACTOR, calendar.mdays[1] = 3, 29
    assert client.submit(look).result() == (29, "text/plain", 3, 6, 5, "A B")
"""
DOES_NOT = """
    def look():
        import calendar, fractions, mimetypes, statistics
        has_more = hasattr(fractions.Fraction, "twice") or ".z9" in mimetypes.suffix_map
        return calendar.mdays[1], statistics.mean([1, 3]), has_more

    assert client.submit(look).result() == (31, 2, False)
"""


def test_an_assignment_in_a_library_travels_with_its_scripts_graphs(lone, load):
    source = "import colorsys\ndef mine(): return 5\ndef both(): return colorsys.rgb_to_hsv()"
    pathlib.Path("h.py").write_text(source)
    run_script(lone, ASSIGNS)
    run_script(lone, DOES_NOT)


def test_one_that_cannot_be_sent_gives_a_warning(lone, load):
    script = """
        import statistics, warnings

        usual = statistics.mean
        statistics.mean = lambda x: usual(x) + 1
        with warnings.catch_warnings(record=True) as caught:
            assert client.submit(abs, -1).result() == 1
        assert "statistics.mean" in str(caught[0].message), caught[0]
    """
    run_script(lone, script)


def test_a_library_in_another_prefix_is_not_the_script():
    library = {"__name__": "lab.io", "__file__": "/opt/spack/lib/site-packages/lab/io.py"}
    assert not imports.are_own_globals(library)
    assert imports.are_own_globals(library | {"__name__": "__main__"})
    assert imports.are_own_globals(library | {"__file__": "/home/ada/lab/io.py"})


def test_a_notebooks_earlier_cell_counts_too(lone, load):
    script = """
        _ih = ["%time 1", "import calendar\\ncalendar.mdays = [0]"]
        exec(_ih[1])
        assert client.submit(lambda: calendar.mdays).result() == [0]
    """
    run_script(lone, script)

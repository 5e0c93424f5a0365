import pytest

from tests.file_programs import cases


@pytest.mark.slow
@pytest.mark.parametrize("first", [0, 20])
def test_no_program_is_silently_wrong_or_fails_without_a_fault(tmp_path, first):
    (tmp_path / ".tidegraph").mkdir()
    found = dict(cases.outcomes(tmp_path, range(first, first + 20)))
    assert not {n: x for n, x in found.items() if not x.startswith(("right", "refused"))}
    assert "right" in found.values()

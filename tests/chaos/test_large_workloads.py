"""Scaled down, each of the large analysts' graphs gives what it claims."""

import pytest

from chaos import history, large, tasks, workloads


@pytest.mark.parametrize("kind", large.KINDS)
def test_the_claims_hold_without_faults(client, kind, tmp_path):
    path = tmp_path / history.FILE
    path.touch()
    workload = large.build(kind, 1, workloads.Effects(str(path), "job"), 1000)
    answer, claims = workload.run(client, lambda _: None), workload.claims
    if "draws" in claims:
        assert list(map(len, tasks.union(*filter(None, answer)).values())) == [1] * claims["draws"]
    else:
        assert tasks.digest(answer).hex() == claims["expected"]
    assert len(history.Reader(path).more()) == claims.get("writers", 0)

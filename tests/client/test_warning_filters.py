"""A warning that the script has made an error is raised in its task."""

import warnings

import dask
import pytest

from tidegraph import TaskError


def test_tasks_follow_the_filters_of_their_own_submission(client):
    class Own(RuntimeWarning):
        pass

    def is_raised(text, category):
        try:
            warnings.warn(text, category, stacklevel=1)
        except Warning:
            return True
        return False

    def outcomes():
        cases = [("a", Own), ("a", Own), ("harmless", Own), ("a", UserWarning)]
        return client.compute(*(dask.delayed(is_raised)(*case) for case in cases))

    with warnings.catch_warnings(action="ignore"):
        with warnings.catch_warnings(action="error", category=RuntimeWarning):
            warnings.filterwarnings("ignore", "harmless")
            assert outcomes() == (True, True, False, False)
            with pytest.raises(TaskError, match="uncaught"):
                client.compute(dask.delayed(warnings.warn)("uncaught", RuntimeWarning))
        assert outcomes() == (False,) * 4

"""A warning that the script has made an error is raised by ``compute``, though its task catches it.

The function gives a fill value for a station with no readings. The script should print that, as it
does serially. In the control the function sets the filter itself.
"""

from kit import CONTROL, main
from lab import Lab

SCRIPT = """
import warnings
import numpy as np
warnings.simplefilter("error", RuntimeWarning)

def mean(readings):
    INSIDE
    try:
        return float(np.nanmean(readings))
    except RuntimeWarning:
        return -999.0

print(dask.compute(*[dask.delayed(mean)([x]) for x in (1.0, np.nan)]))
"""


def story(project):
    inside = 'warnings.simplefilter("error", RuntimeWarning)' if CONTROL else "pass"
    return project.run(SCRIPT.replace("INSIDE", inside))


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)

"""A ``singledispatch`` function takes its default in the second graph, though not in the first.

Only tasks import the module that registers the case, and the script changes a setting between the
graphs. In the control the script's import brings that module too.
"""

from kit import CONTROL, main
from lab import Lab

HELPER = """
import functools
YEAR = 2000

@functools.singledispatch
def kelvin(x):
    return x

def work(x):
    import celsius
    return kelvin(x)

# more
"""
SCRIPT = """
import helper
for helper.YEAR in (2001, 2002, 2003):
    print(dask.compute(*map(dask.delayed(helper.work), range(8))))
"""


def story(project):
    text = HELPER.replace("# more", "import celsius") if CONTROL else HELPER
    project.write("helper.py", text)
    project.write("celsius.py", "import helper\nhelper.kelvin.register(int, lambda x: x + 273)")
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return lab.compare(story)


main(check)

"""A module's generic function takes its default in tasks, though another module has added a case.

The script imports `units` and `celsius`, which registers a case with `functools.singledispatch`.
Executors import only `units`, so 20 stays 20 and does not become 293. With --subclass, `units`
looks among a class's `__subclasses__()`. In the control `units` imports `celsius` itself.
"""

import sys

from kit import CONTROL, main
from lab import Lab, unless_refused

UNITS = """
import functools
@functools.singledispatch
def by_type(value):
    return value
class Correction:
    pass
def by_subclass(value):
    for kind in Correction.__subclasses__():
        value = kind().apply(value)
    return value
"""
CELSIUS = """
import units
@units.by_type.register
def _(value: int):
    return value + 273
class ToKelvin(units.Correction):
    def apply(self, value):
        return value + 273
"""
SCRIPT = f"""
import units, celsius
print(dask.delayed(units.by_{"subclass" if "--subclass" in sys.argv else "type"})(20).compute())
"""


def story(project):
    project.write("units.py", UNITS + "import celsius\n" * CONTROL)
    project.write("celsius.py", CELSIUS)
    return project.run(SCRIPT)


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)

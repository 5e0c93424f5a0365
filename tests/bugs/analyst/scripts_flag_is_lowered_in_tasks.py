"""Tasks load the default configuration over the one that the script had loaded.

The module's object has ``if not self._loaded: self.load()``. The script loads tonight's file, but
in tasks that flag is False. With --fitted, a bias correction that the script has fitted is skipped.
Tasks should give the serial answer, or raise. In the control the object is an argument.
"""

import sys

from kit import CONTROL, main
from lab import Lab, unless_refused

CONFIG = """
import json
class Config:
    def __init__(self):
        self._loaded = False
        self.values = {}
    def load(self, path="default.json"):
        with open(path) as file:
            self.values = json.load(file)
        self._loaded = True
    def get(self, name):
        if not self._loaded:
            self.load()
        return self.values[name]
SHARED = Config()
def work(tas, given=None):
    return tas + (given or SHARED).get("warming")
"""
CORRECTION = """
import numpy as np
class Correction:
    def __init__(self):
        self.fitted = False
        self.bias = 0.0
    def fit(self, errors):
        if not self.fitted:
            self.bias = float(np.mean(errors))
            self.fitted = True
    def apply(self, tas):
        return tas - self.bias if self.fitted else tas
SHARED = Correction()
def work(tas, given=None):
    return (given or SHARED).apply(tas)
"""
SCRIPT = """
import copy, helper
helper.SHARED.PREPARE
print(dask.delayed(helper.work)(280, GIVEN).compute())
"""


def story(project):
    is_fitted = "--fitted" in sys.argv
    project.write("default.json", '{"warming": 0}')
    project.write("ssp585.json", '{"warming": 4}')
    project.write("helper.py", CORRECTION if is_fitted else CONFIG)
    script = SCRIPT.replace("PREPARE", "fit([1, 3])" if is_fitted else 'load("ssp585.json")')
    return project.run(script.replace("GIVEN", "copy.copy(helper.SHARED)" if CONTROL else "None"))


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)

"""Tasks use the default settings, if a module keeps its one copy of them behind a decorator.

The script puts its command line's threshold in ``get_settings()``, which has ``lru_cache``. With
--singleton a class decorator keeps the object. Tasks should count by the script's threshold, or
raise. The control keeps the object in a global.
"""

import sys

from kit import CONTROL, main
from lab import Lab, unless_refused

HELPER = """
import functools

def singleton(cls):
    instances = {}
    def get():
        if cls not in instances:
            instances[cls] = cls()
        return instances[cls]
    return get

DECORATOR
class Settings:
    def __init__(self):
        self.threshold = 30

GETTER

def hot_days(days):
    return sum(x > get_settings().threshold for x in days)
"""
CACHED = """
@functools.lru_cache
def get_settings():
    return Settings()
"""
GLOBAL = """
_settings = None
def get_settings():
    global _settings
    if _settings is None:
        _settings = Settings()
    return _settings
"""
SCRIPT = """
import helper
helper.get_settings().threshold = int(sys.argv[1])
print(dask.delayed(helper.hot_days)(range(40)).compute())
"""


def story(project):
    decorator, getter = "", GLOBAL if CONTROL else CACHED
    if "--singleton" in sys.argv and not CONTROL:
        decorator, getter = "@singleton", "get_settings = Settings"
    project.write("helper.py", HELPER.replace("DECORATOR", decorator).replace("GETTER", getter))
    return project.run(SCRIPT, 35)


def check():
    with Lab() as lab:
        return unless_refused(lab.compare(story))


main(check)

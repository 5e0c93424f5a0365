# V555: a module's YAML representer is lost

**Found by:** A developer, while fixing other bugs of modules.

**How it showed.** After `yaml.add_representer(Kind, function)` at a module's top, tasks dumped the default way, with no error.

**Cause.** The dumper is a default argument there, so the search for set-ups found no variable to compare.

**Fix.** PyYAML's tables [travel as settings](faithful-images.md#common-set-ups), however they were filled.

**Cost.** About 0.1 ms for each capture of the settings.

**Test.** `tests/client/test_set_ups.py`.

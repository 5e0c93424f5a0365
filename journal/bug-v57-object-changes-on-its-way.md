# V57: ordinary objects change on their way between tasks

What this entry calls open now gives the serial answer or raises: see [copies that differ](copies-that-differ.md).

**Found by:** An independent tester.

**How it showed.** A class with slots and a converting `__setattr__` converted on every trip. Subclasses of `Counter`, `datetime` and `Decimal` lost their attributes. An exception that a task returned lost its `__cause__`.

**Cause.** Python's default pickles fill slots through `__setattr__`, and leave out the rest.

**Fix.** Slots are filled directly, unless the class has its own `__new__` or way to read attributes, or a value has an analyst's way to pickle, which may count on that call (V52). The attributes are sent if they can be (`values/subclasses.py`).

**Still open.** An exception's cause. We did not try sending it: any library's exception can be a cause, and many pickle but cannot be loaded, which would fail results that arrive today.

**Test.** `tests/bugs/client/object_changes_on_its_way.py`, whose `--cause` is expected to fail.

**Cost.** Such attributes are pickled twice.

# N75: a value that holds a script's subclass or dataclass is taken for random

**Found by:** CI.

**How it showed.** N61's script failed about once in 50 runs on a loaded machine: a future "gave a different value when recomputed". Its three calls had been made again in another order.

**Cause.** A pickle shows whether two equal strings are one object. Each call brings a copy of its class, which replaces some of the class's strings and not others, and some are interned. So the first call of a graph gave other bytes than the second. That was so for 18 of 28 kinds of class that we tried, among them every subclass, and plain dataclasses. N61's fix had parted only the strings that we knew of.

**Fix.** As soon as a result shows a class of a script or of a function, or an object of one, it is pickled from the start with all equal strings as one (`values/codec.py`). That happens before the object's own `__getstate__` runs, which may not work twice. A class leaves out its `__module__` if that equals its base's, and not only if it is the same object (`values/classes.py`).

We then found the same in a result that holds a script's function, which is now pickled likewise. And in plain data, if a string came both from a global and from a literal: they were one object only in the first call of a process. So the strings of code now travel apart from all others in recipes too.

**Test.** `test_a_result_has_the_same_bytes_however_often_its_class_has_arrived` and `tests/bugs/writers/scripts_class_looks_random.py`, which failed every time.

**Cost.** Such a result takes a byte more for each string, and a Python call for each object in it: one with a list of 2 million floats took 1.3 s to encode, up from 0.1 s. Arrays, and lists of the class's own objects, take no longer that we could measure. What precedes the first such object is pickled twice. In a task, a literal is never the same object as an equal string in a global. Before, it was in some calls and not in others.

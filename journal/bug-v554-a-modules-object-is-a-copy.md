# V554: a module's object is a copy as an argument or a result

**Found by** a developer, while fixing V401.

**How it showed.** `station in STATIONS` was false in a task, and `HEIGHTS.get(station)` gave `None` for another task's result.

**Cause.** The class has no `__eq__`, and the object went by value.

| Option | Verdict |
|---|---|
| Lend every such argument, as for a table's keys | It would part the object from a list of its own that is also an argument. A thousand stations that share one grid would digest it a thousand times. It does nothing for results |
| Digest each object as its module is loaded, and send an unchanged result by its place | Every executor would pay for every object, needed or not |
| Compare a digest where it arrives | Equal objects have other pickles in other processes, so identity would be kept by chance |
| Send it with its attributes and its place, if those cannot change | Chosen (`values/own_records.py`). The comparison is exact, and nothing within it can be shared |

**Fix.** Whoever has the module's object with the same attributes gets that one. It is found by its place, or after a change to the modules by being the only one with those attributes. A task has it on loan.

**Cost.** A task that changes such an argument makes its executor load the modules again, without their caches.

**Still open** for an object that holds anything that can change or a library's value such as a `Timestamp` (V733, from an independent tester), and for a module's lambda as a result.

**Test.** `test_a_modules_record_keeps_its_identity` and the next two, of which the last is an expected failure.

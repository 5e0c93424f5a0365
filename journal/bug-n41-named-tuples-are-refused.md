# N41: no `typing.NamedTuple` of a script can be sent

**Found by:** An independent tester.

**How it showed.** Any task that was given one failed, as did one given an enumeration whose members hold a lock.

**Cause.** [The fix for slots](bug-slots-and-enumerations.md) named them for every class, which `NamedTuple` forbids, and pickled all that members hold.

**Fix.** Only slots that are not empty are named, and only for an ordinary class. A member's attribute that cannot be pickled is left out, as before.

**Test.** `tests/bugs/client/no_namedtuple_can_be_sent.py`.

**Cost.** None that we know of.

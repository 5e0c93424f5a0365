# V405: tasks miss changes that the collector does not show

**Found by** an independent tester.

**How it showed.** `vars(args)` kept its first values through a sweep, a subclass of `dict` its first keys, and an array beside a long chain of objects its first contents.

**Cause.** A part was taken for current by `gc.get_referents`, which omits text keys, slots' names and, in Python 3.13, the values of an object's dictionary. And the text of a failed check served as its digest.

**Fix.** Every dictionary is compared by its own keys and values, and slots, cells and classes' names are compared too. A check that fails counts as a change. It also stops at objects that are compared by identity, so a chain no longer fails it (`client/own_modules/outlines.py`).

The script's `clear()` of a dictionary that only tasks had filled, a lead, was missed too. It changes nothing in an empty one, unless that has a table to give up. So each empty dictionary is given one, by adding a key and taking it out, and its size then shows the call. A list gives up its room as it is emptied, but keeps what it made for an iterator that fails. A set's table would alter its later order, so sets stay (V553).

**Cost.** A value that is too deep to check is pickled at each submission.

**Test.** The three scripts of V405, and `test_a_change_reaches_tasks`.

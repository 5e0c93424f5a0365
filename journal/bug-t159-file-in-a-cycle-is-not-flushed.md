# T159: a file that is let go in a reference cycle is never flushed

**Found** by reading, in fixing [T158](bug-t158-dropped-files-half-object-is-read.md).

**How it showed.** An object that refers to itself closes its file in `__del__`. A serial run saves the file. A task left a local one empty, and a remote one unsent, with no error.

**Cause.** The `close` that we put on a file reaches it by a weak reference, so that letting go of the file still closes it. The collector clears such references before it runs a cycle's finalisers, and our `close` then did nothing.

**Fix.** That reference renews itself when it is cleared while its object lives (`executor/lasting.py`). A strong one would delay every closing until a collection, and a subclass would change the file's type.

A run that returns with a recorded file still open also collects garbage, since an executor never exits as a script does.

**Cost.** That collection. A callback as each written file is freed. It reads CPython's count of references.

**Test.** `test_a_file_that_is_let_go_in_a_cycle_is_saved_as_serially`.

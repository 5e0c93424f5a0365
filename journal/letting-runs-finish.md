# Letting runs finish

## The problem

[T92](bug-t92-siblings-killed-in-mid-write.md): a task's error had its siblings killed in mid-write, which lost files with no fault.
Sparing them is not enough. A retry, the next submission, the script's own `except` and the end of a local cluster could all meet their unfinished work.

## Options

- **Report the error at once, and have each follower wait.** Not built. The script's own code cannot be made to wait, and a later graph would wait for a run that has no handle by which to cancel it.
- **Hold the error for a few seconds, and then do that.** Not built: it needs both mechanisms, and fails just for long writes.
- **Report the error once those runs have ended (chosen).** One rule covers every follower, as in a serial run. The waiting call prints the error after three ticks, and Ctrl-C ends the wait.

A graph that can be retried is only *halted*, so what finishes still counts. Otherwise a retry would apply a correction in place twice, and an `at_most_once` sibling would forbid it.
A graph that has failed for good cannot trust its columns. Its runs are cancelled but left to finish, and its values are freed at once. Pongs then show which slots are still taken.

Futures fail one by one, so there is no report to hold back. There, closing waits for started calls, but only after a task's error. Waiting at every close would hang a script that gives up on a stuck call.

## Unwinding

[A later rule](cancelling-does-not-interrupt.md) has replaced this, and the wait in closing.

- The exception is a `KeyboardInterrupt`. An ordinary one would be swallowed by loops that skip bad rows.
- The executor gets a signal of its own before its group gets SIGINT, since `os.system` ignores that and would go on to the next line.
- The executor always dies afterwards, and reports nothing. A task may catch the exception and return half an answer.
- A worker with no lease kills at once, since a clean-up could delete its replacement's output.

## Wrong guesses

- That only unknown code need wait for a clean-up ([T121](bug-t121-clean-up-deletes-a-later-write.md)).
- That every cancellation is the user's ([T120](bug-t120-map-and-joblib-stop-siblings.md)).
- That a rollback could still kill Dask's own writers. It was safe, but made two rules, and the tightened simulator objected.

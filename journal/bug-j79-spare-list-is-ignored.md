# J79: the spare list of users was ignored beside a damaged or old one

**Found by:** An independent tester.

**How it showed.** With no mirror, a list that was cut short shut every analyst out after a restart, and their running graphs failed. One that was put back from a backup admitted an analyst who had been revoked since. With none, `user list` printed nobody. Each time the spare knew better.

**Cause.** The spare was read only for a list that was missing, and only to change it.

**Fix.** A start sets a damaged list aside if the spare is sound. A start and every change take the spare's revocations. `user list` reads the spare if there is no list (`net/auth/users.py`). An old list is not given the spare's names: an earlier release revokes by leaving a name out, and keeps no spare, so going back to one and then forward would undo that. It [revokes nobody](bug-j36-old-list-of-users.md), and a list that is deleted instead is made again in full.

**Test.** The scripts under `J79` in `tests/bugs/cases.toml`, and `test_a_start_takes_a_lost_list_of_users_from_its_spare`.

**Cost.** Putting an old list back no longer undoes a revocation. Add the analyst again.

**What that caused.** Another tester found that an interrupted `user revoke` could not be repeated, since the spare's revocation was taken in but not written, and that a start beside an old list wrote over the spare. The list now catches up before any edit, and a start writes only the list.

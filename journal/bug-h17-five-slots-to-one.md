# H17: equal users stayed at five slots to one

**Found by:** An independent tester.

**How it showed.** With tasks of minutes, the second user was given one slot and no more.

**Cause.** Only a user with no slot at all was helped.

**Fix.** A user with ready tasks who stays more than a machine short of their share for 10 s is given the youngest long runs of those over theirs. Each run is ended so at most once. See H37 for graphs with side effects.

**Test.** Its scripts are listed under `H17` in `tests/bugs/cases.toml`.

**Cost.** The work of the runs that are ended.

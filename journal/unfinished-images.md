# What is left of the modules' image

[The design](modules-as-an-image.md) is built, with [the refusal of set-ups](set-ups.md). It has never been through all of CI.

## Tests

Not yet listed.

## Targets that are missed or not shown

- The source is about 900 lines longer, where it was to be 2,000 shorter.
- A first call with own code still grows with the number of own modules, by about a third as much as before. One with only libraries' code does not.
- Sixty users' night has not been run with the image, calm or under faults.
- V83, V88 and V106 are narrower, and each has an expected failure for what remains. V88 was to be closed. No independent tester has yet tried to tell the remainders of V83 and V106 from right programs.

## Programs that were right, and are now silently wrong

- V150: a library's set-up inside `exec`, or deep inside a call whose result is kept.
- V86 now covers a name from `getpid` or `mkdtemp`, which was each process's own. One machine's tasks take turns there, which is slower and raises after two minutes. Those of different machines that share the folder collide.
- An attribute that a library's pickle drops, unless it is public and a plain value.

## With the record of what runs wrote

Its turns replace `shared_names.py`, `client/module_names.py` and `Plan.drawn`. They must cover an HDF5 file that every task opens with mode `a` (N147), and programs that work in one temporary folder (`test_programs_take_turns_at_a_modules_temporary_folder`).
`shipped.refuse_look` must be told of looks, listings and programs' arguments while `shipped.lacking` is set.

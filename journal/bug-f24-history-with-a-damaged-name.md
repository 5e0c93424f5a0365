# F24: a history with a damaged format or name stayed unreadable

**Found by** the closing check, in 7 of 600 seeded damages.

**Cause.** [N72's fix](bug-n72-damaged-history-stays-broken.md) took only SQLite's "corrupt" and "not a database" for damage. A changed column name or schema format gives a plain error, and a changed write version makes the file read-only.

**Fix.** Our statements are fixed, so a plain error is proof of damage too. The version is checked before the file is opened, which keeps a read-only disk from being taken for damage.

**Cost.** None.

**Test.** `test_a_history_whose_format_or_names_are_damaged_goes_on`.

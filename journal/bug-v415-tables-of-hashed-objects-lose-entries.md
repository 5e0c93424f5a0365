# V415: tables of hashed objects lose entries

**Found by:** An independent tester.

**How it showed.** Objects that are keys in one another's dicts failed their module or were never found. So were keys that keep their hash in an attribute.

**Cause.** In a circle, a key was hashed before it had its attributes. A kept hash was the script's, and text hashes otherwise in executors.

**Fix.** A key gets its plain attributes as it is made, in arguments and results too. A module's tables are filled again when the load is over. A kept hash is worked out anew, by a recipe that gives the very number in the sender: to leave it blank, or to hash some of the other attributes. Arguments and results follow the same recipe, or they would no longer meet the module's keys. With no recipe, a module's object and its tables are refused. [The design](faithful-images.md) has the options.

**Cost.** A scan of each table's keys as an image is taken. A module with a kept hash that has no recipe now needs `PYTHONHASHSEED=0`, even if its tasks make no new keys.

**Test.** V415's scripts, and `tests/client/test_faithful_copies.py`.

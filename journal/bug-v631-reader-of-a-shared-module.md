# V631: a reader who shares the owner's module gets copies of its classes

**Found by** an independent tester.

**How it showed.** `isinstance` and `==` were false for a dataset's objects, though both analysts imported one file. 0.4.0 was right.

**Cause.** The fix for V403 gave copies to every reader.

**Fix.** A copy's id has its module's path and a digest of that file, and a reader who has imported that file keeps his class, sentinel or singleton (`values/own_class_ids.py`). Equal source was not enough, since two copies of a template can import different settings. Nor was the path, which homes in containers have in common.

**Cost.** Once the shared file is edited, readers of earlier datasets get copies.

**Test.** `test_a_reader_who_has_imported_the_owners_very_file_has_his_own_classes`.

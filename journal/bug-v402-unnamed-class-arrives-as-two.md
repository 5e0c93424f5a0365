# V402: a class that its name does not find arrives as two

**Found by** an independent tester.

**How it showed.** With `Season = Enum("season", ...)` in a module, `DAYS.get(season, 0)` gave 0 for an argument. So did classes from a factory.

**Cause.** The image held one copy, and the call's pickle another.

**Fix.** A call refers to the image's. A value has the class by value, under an id that the image's plan lists, so whoever has the class finds it again. Pydantic's `Box[int]`, a lead, was wrong in the same way. It now goes as that subscript, and an image's copy is entered in pydantic's cache (`values/generic_models.py`).

**Cost.** None that shows. For a later run of the script, the id says [where the modules hold the class](bug-v552-a-class-in-a-list.md).

**Test.** The script of V402, and `test_a_class_that_its_name_does_not_find_is_one_class`.

# T47: the fix of T34 left a copy that a search for data found

**Found by:** An independent tester.

**How it showed.** `rglob("*.nc")` gave the old file's copy too, and a total counted both.

**Cause.** The copy had the file's own name.

**Fix.** It has a name with no extension, as pieces have.

**Test.** `tests/bugs/client/copy_of_a_replaced_source_is_listed.py`.

**Cost.** A replaced raster that GDAL knows only by its name cannot be read, and says so.

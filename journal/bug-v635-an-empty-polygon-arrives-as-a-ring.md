# V635, N637: amended pickles went wrong at their edges

**Found by:** An independent tester, before any release had them.

**How they showed.** An empty polygon with a precision grid arrived as an empty ring. A `memoryview` of a format such as `>i` raised.

**Cause.** The fix for V410 trusted GEOS to change nothing but the grid. That for V416 knew only the formats of `memoryview.cast`.

**Fix.** An empty geometry goes without its grid, and any other copy is compared with its bytes. Other formats go by way of NumPy.

**Cost.** A geometry that has both a grid and measures is refused, since GEOS drops those.

**Test.** `tests/client/test_faithful_copies.py`.

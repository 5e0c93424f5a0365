# K402: a module's geometries slow every `submit`

**Found by** an independent tester.

**How it showed.** With 20,000 polygons in a module, each `submit` took 240 ms.

**Cause.** To look for changes, each geometry was converted to WKB again.

**Fix.** Shapely's geometries cannot change, so an array of them is compared by its pointers, as is one of texts. A copy of the array keeps those from being used again. The script now measures 7.2 ms of processor time a call, on one core of a busy machine.

**Cost.** Sixteen bytes for each element of such an array.

**Test.** The script of K402, by hand, since it needs GeoPandas and judges by the clock.

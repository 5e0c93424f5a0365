# T42: a raster that was added to a GeoPackage wiped its other layers

**Found by:** An independent tester.

**How it showed.** With `APPEND_SUBDATASET`, the call returned and the file had only the new layer.

**Cause.** The draft began empty.

**Fix.** Such a save is an append, so it begins with a copy of the file and its sidecars.

**Test.** In `tests/client/test_changed_targets.py`: `test_a_raster_that_is_added_to_a_file_leaves_what_that_had`, and `tests/bugs/client/raster_added_to_a_geopackage_wipes_its_other_layers.py`.

**Cost.** That copy.

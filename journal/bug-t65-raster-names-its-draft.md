# T65: a raster recorded the path of its draft

**Found by:** A developer, who followed a tester's lead.

**How it showed.** An ENVI raster's `description` was a path in a hidden folder, where a serial run gives its own. So was a field of a PCIDSK file. The values were right, and no other format that we could write records its path.

**Cause.** The file is made in a staging folder, and GDAL notes the path that it is given.

**Fix.** That text is corrected before the draft is put in place.

**Test.** `test_a_raster_that_records_its_path_has_the_real_one` in `tests/client/test_changed_targets.py`.

**Cost.** None that we know of.

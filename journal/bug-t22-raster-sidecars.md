# T22: a failed lazy raster spoilt the old one's sidecars

**Found by:** An independent tester.

**How it showed.** The old GeoTIFF lost its mask, and the old ENVI data was read under the new header.

**Cause.** Only the main file was kept and put back.

**Fix.** The files that GDAL lists for a raster are set aside, put back and replaced together with it (`sidecars.py`).

**Test.** In `tests/client/test_previous_files.py`: `test_sidecars_go_with_their_raster`.

**Cost.** The old raster is opened once, to list its files.

# T31: `to_raster` to a link overwrote the other raster

**Found by:** An independent tester.

**How it showed.** A snapshot made with hard links, or the archived raster behind `latest.tif`, got the new values. A serial run leaves it alone.

**Cause.** GDAL removes the name and makes a new file, whereas we followed links as the netCDF writers do.

**Fix.** The name first gets its own copy of the old raster, and is then replaced as usual.

**Test.** `tests/bugs/writers/raster_overwrites_what_its_path_links_to.py`.

**Cost.** One copy of the old raster, when its path is a link. After a failure the name has that copy, and is no longer a link.

# T173: a cancelled raster replaces its object

**Found by** an independent tester.

**How it showed.** A task, or its forked child, was cancelled as it wrote to `s3://` with rasterio. A raster with one of its two bands replaced the old object.

**Promise.** A stopped run completes no upload.

**Cause.** GDAL uploads as the interrupt closes its file, and `cut_uploads.py` knows only fsspec's and Arrow's. A fork has done so since T157's fix let it unwind. af1c33f2 has neither.

**Fix.** A cancelled run's uploads through rasterio are cut off before it unwinds, in a fork too.

**Test.** `tests/bugs/writers/cancelled_raster_replaces_its_object.py`.

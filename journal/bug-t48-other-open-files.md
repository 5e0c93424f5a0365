# T48: two more kinds of open file were read from whichever file had their path

**Found by:** An independent tester.

**How it showed.** A dataset that was opened through fsspec, and a variable of a netCDF file that was opened by rioxarray, gave the newer file's values.

**Cause.** The fix of [T34](bug-t34-open-file-read-from-another.md) knew only plain paths.

**Fix.** fsspec's local files are sent in the same way, and GDAL's names for parts of netCDF, HDF5 and GeoPackage files are understood.

**Test.** `tests/bugs/client/other_open_files_are_read_from_a_newer_file.py`.

**Cost.** None that we know of.

# N517: netcdf opened for adding cannot be computed

**Found by:** An independent tester.

**How it showed.** A netCDF file that is opened with `mode="a"` or `"r+"` and `chunks=` cannot be computed: "cannot pickle '_thread.lock'".

**Cause.** Xarray picks a thread's lock for a scheduler that it does not know.

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/netcdf_opened_for_adding_cannot_be_computed.py`, run by hand.

# V107: a module's open dataset is not the script's

**Found by** an independent tester.

**How it showed.** A module had `REFERENCE = xr.open_dataset(path)`. The script converted a variable of it from kelvin, and tasks still read kelvin. With no change by the script, tasks read another file altogether if the path came from the newest file in a folder, an edited config file, or `MEMBER=3 python run.py`, though the module's `PATH` was the script's. No error was raised.

**Promise.** Promise 1, and the manual's rule that tasks see your own modules with the values that your script has at submission. The dataset is small and picklable, so V85 does not cover it.

**Cause.** `module_values._is_bound` takes xarray's `SerializableLock` for a library's one object, so a lazily opened netCDF dataset is `LOCAL`, with no digest. `Matcher._compound` then accepts any `Dataset` as its counterpart. netCDF4 and h5py handles, memmaps, SQLite connections and SQLAlchemy engines are likewise kept though they name another file.

**In af1c33f2.** It is wrong there too.

**Fix.** None was tried. It is open.

**Test.** `tests/bugs/analyst/modules_open_dataset_is_not_the_scripts.py`, and with `--newest`.

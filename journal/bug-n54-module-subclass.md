# N54: a script's function that names `zarr.storage` cannot be sent

**Found by:** A developer.

**How it showed.** `submit` raised "cannot pickle 'VerboseModule' object".

**Cause.** That module is of a subclass of `ModuleType`, and cloudpickle sends only plain modules by name.

**Fix.** Any module that is in `sys.modules` under its name goes by that (`values/foreign.py`).

**Test.** `test_a_module_of_a_subclass_goes_by_its_name`.

**Cost.** None that we know of.

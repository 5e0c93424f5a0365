# V414: a library's marker loses its identity

**Found by:** An independent tester.

**How it showed.** A function under `@np.errstate` always raised, and `argparse.SUPPRESS`, xarray's `NA` and `np.inf` failed their `is`.

**Cause.** Every object of NumPy's, pandas' or xarray's was taken for data and copied. Texts and numbers were never looked up in libraries.

**Fix.** Such an object goes by its name if its own package holds it and it is no collection. So does a bound method such as `random.choice`. A text or number that is a library's global becomes that very object if it is equal there. An interned text is only interned, since any library may hold it. A zone from `dateutil.tz.gettz` is the receiver's own, if the rules are equal, and `decimal`'s `capitals` travels. Both were leads, and both were wrong before.

**Cost.** A lookup for each object of an image.

**Test.** V414's script, and `tests/client/test_faithful_copies.py`.

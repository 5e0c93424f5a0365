# V407: an old image serves a module that only tasks import, and joblib's later calls

**Found by** an independent tester.

**How it showed.** A module that got `config` by `import_module` kept the first graph's. Under joblib, only the first calls saw a `threading.local`.

**Cause.** A module that only tasks import was dropped with the image only if a statement at its top named one of the image's. And joblib submits later batches from other threads.

**Fix.** Every own module that tasks import is kept or dropped with the image. Later batches are submitted with the first thread's values in each `threading.local`. Pinning the whole image would have hidden changes that a generator of calls makes.

**Cost.** Such a module is run again after each change to the others.

**Test.** Both scripts of V407.

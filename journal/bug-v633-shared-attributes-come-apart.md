# V633: objects that share a `__dict__` come apart

**Found by** an independent tester.

**How it showed.** Two objects with one dictionary from JSON arrived with two. 0.4.0 was right.

**Cause.** To steady fingerprints, each object's state was copied with its names interned.

**Fix.** A dictionary that anything else holds is sent as it is (`values/attribute_names.py`).

**Cost.** Such an object's fingerprint may again depend on its process's history, as in 0.4.0.

**Test.** `test_objects_that_share_their_attributes_still_do`.

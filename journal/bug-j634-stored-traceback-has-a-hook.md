# J634: a stored fingerprint can have a frame of Tidegraph's

**Found by:** An independent tester.

**How it showed.** A dataset of 0.4.0 that held a caught error of `open` could not be made again after the upgrade.

**Cause.** Most likely its stored fingerprint is of a traceback through the hook on `open`, with that release's path and line numbers.

**Open.** No earlier form can know those. Today's fingerprints leave such frames out, so only data of 0.4.0 and earlier is at risk, and only if its chunks are lost.

**Test.** The script by hand, as an expected failure.

**Cost.** None.

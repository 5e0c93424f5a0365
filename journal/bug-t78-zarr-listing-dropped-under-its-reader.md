# T78: listing a Zarr group on S3 raised `KeyError` while calls were finishing

**Found by:** A developer, who followed a tester's lead.

**How it showed.** A client listed one group over and over while a `map` ran. Four of 661,500 listings raised.

**Cause.** That of [T66](bug-t66-listing-dropped-under-its-reader.md), whose fix knew no event loop for Zarr's file systems.

**Fix.** An asynchronous file system that has no loop of its own has its listings dropped on Zarr's. None of 424,200 listings then raised. One that you use on a loop of your own is as it was.

**Test.** `test_nor_under_code_on_zarrs_event_loop` in `tests/graph/test_listings.py`.

**Cost.** As for T66.

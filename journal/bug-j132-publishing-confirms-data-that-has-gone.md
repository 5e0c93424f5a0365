# J132: publishing confirms data that has gone

**Found by:** An independent tester.

**How it showed.** Both holders of a random persisted array fell silent and never returned. After they were given up, `publish_dataset(latest=array, override=True)` returned, and freed the sound dataset of that name. The new one could not be read. On d82a7ff1, or if the holders are killed with no silence, publishing raises and the old dataset stays.

**Cause.** A missing value of unknown code is made again only for a reader, and `storage._has_reader` does not count a publication. `publishing._may_publish` looks only at flags, so a dataset is announced while its chunks are `RESTORING` with no copy or pack.

**Fix.** A publication asks for its missing chunks as a reader does. It takes its name only while each chunk is in a pack or on a worker that answers, and fails if one is lost, or there is no room to make it again.

The first fix waited only for chunks that were called missing. It passed those whose holders were silent, and those that were being made again.

**Test.** `tests/bugs/core/publishing_confirms_data_that_has_gone.py`, and `tests/sim/test_losing_singly.py`.

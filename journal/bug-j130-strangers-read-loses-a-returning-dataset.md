# J130: a stranger's read loses a returning dataset

**Found by:** An independent tester.

**How it showed.** The holders of a random dataset were paused for over a lease, after its owner had closed her client. A colleague read it meanwhile, and failed. After the holders returned, `get_dataset` went on raising `GraphLost` for both users. If the owner read meanwhile instead, it came back.

**Cause.** Since V103, only the owner frees such a value, by hearing of its failure. Once all its chunks are dropped, `get_dataset` raises by itself on `DatasetView.is_lost`, and sends no `Heard`. So `reinstating._undrop` refuses it for ever.

**Fix.** Such a dataset is not listed as lost until its owner's read has failed, so that the owner can make that read.

**Test.** `tests/bugs/core/strangers_read_loses_a_returning_dataset.py`.

# T169: `cancel` returns before dropped data has unwound

**Found by** reading, during work on [T151](bug-t151-cancel-while-the-scheduler-restarts.md). It was never released.

**How it showed.** A script cancelled the last step of a chain of `persist(wait=False)`. The first step's clean-up deleted its file after `cancel` had returned.

**Cause.** Since [H86's fix](bug-h86-cancelled-chain-keeps-its-slots.md), dropped data is cancelled with its last reader. The client waited only for the reader's own runs.

**Fix.** It also waits for the unfinished, dropped graphs behind that reader.

**Cost.** One question for each of those.

**Test.** `test_no_clean_up_of_dropped_data_comes_later`.

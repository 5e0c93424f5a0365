# T210: a folder that is emptied midway is filled in part

**Found by** an independent tester.

**How it showed.** Between a graph's two writes to a Zarr array, `find -delete` emptied the folder, and the metadata was put back. The call succeeded, and the array read `[0, 1]` for `[1, 1]`.

**Cause.** The fence lies [elsewhere](one-lasting-folder.md), and notices only another folder in the place of its own. That entry admits this cost, but the manual and the changelog do not.

**In 2cd11efb.** The fence went with the files, and the graph raised. So this is a regression from loud to silent. A serial run is silent too.

**Fix.** A fence notes the first file that is put in place through it, its *witness* (`graph/recipes/witnesses.py`). Each later write looks for that after its own rename, and raises if it has gone. A client also looks as a Zarr graph ends, since a store's other arrays may begin only after it was emptied. Such a job cannot be retried.
An executor's recorder hears of each removal and rename before it happens. If one takes the witness, the folder has none from then on, so a pipeline may move or delete each file that it has written.

| Rejected | Why |
|---|---|
| Look only in the client, at the end | A detached job has no client, and a task that follows the writes would already have used the part |
| Look for every file | It costs a list of all of them, and 2cd11efb did not notice a single file's removal either |
| Let the graph's edges say who may move files | A task that only logs each file's name would have switched the rule off |
| A hard link, or an open descriptor, to tell moving from deleting | Programs see the link, NFS shows the descriptor as a hidden file, and `mv * old/` spoils an array just as well |

**What it costs.** Each write reads one small note and looks at one path. A program outside the graph that takes finished files from the folder as they come now fails the graph. Only a hidden entry in the folder could tell it from `find -delete`, and that is T88.
Where tracing is refused, [audit events](files-out-of-reach.md) stand in for the recorder. A retried job takes a new witness. A folder has none once a task that follows all its writes has begun, since that may do as it likes there.

**Tests.** `tests/client/test_emptied_folders.py`, and the first in `tests/bugs/test_lasting_folder.py`.

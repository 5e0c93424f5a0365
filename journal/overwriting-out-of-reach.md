# Overwriting a data set that tasks may not write

Dask and xarray empty a store from the client, before there is a graph. Since tasks were confined to declared folders, an overwrite elsewhere
lost the old data, and then failed. An independent tester found it.

| Option | Verdict |
|---|---|
| Workers report their folders, and the client compares paths | No. It is a second copy of the kernel's rules, and misses other accounts and missing mounts |
| Set the old data aside, and put it back on failure | No. It takes twice the room, and with `compute=False` nothing says when the write is over |
| One task makes a temporary file in the store, and in a new folder beside it | Taken (`client/overwriting.py`) |

Both places are needed. `--read-only` may name the store itself. And a store directly in a home folder may be writable, though its successor will not be.

It costs a status query and a graph of one task, only if the folder has something in it and a worker is confined. So a call with `compute=False` may now wait for a slot.
With no workers at all such a call goes on: waiting would hang a script that submits before it starts them, and nothing can know what they will be allowed.
A lazy overwrite that was meant for another scheduler is refused too, while a client is open whose workers cannot write there.

Test: `test_what_tasks_could_not_write_again_is_not_emptied`.

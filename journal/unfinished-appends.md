# Appends to Zarr that do not finish

## The problem

An append of 20 days to 10 failed on one bad file. The rerun gave 50 days, some of them NaN. xarray lengthens the arrays and writes the coordinates before the graph runs. A serial run does the same, but here graphs also fail for the cluster's reasons.

## Options

| Option | Outcome |
|---|---|
| Lengthen the arrays last | Not built. With `compute=False`, regions and further appends rely on the new length at once |
| Have the next append undo an unfinished one | Not built. A loop that appends whatever follows the store's last day would leave a gap, and regions may have been written there since |
| Keep the record in the scheduler | Not built. A `LocalCluster` ends with its script, and the rerun has another |
| Keep it in the group's attributes or folder | Readers would get the attribute, and Zarr warns of a strange file in a group |
| Record every `compute=False` call | It would refuse those who append a template and fill it by regions |
| **Undo inside the call's turn. Otherwise leave a record in an array's folder, which lets the same append write over the stretch and refuses any other** | Chosen |

A repeat removes nothing, and is not undone if it fails, so no later write is lost to it. It is known by its first and last coordinate, so with no coordinate it is refused.
A lazy append's last task removes the record, so a detached job needs no client. A client that dies between a lazy call and its submission has made a template, as far as anybody can tell.

## What it costs

A listing for each array, and one small file written and removed. On a local disk of a busy machine, an append of 2 chunks took 64 ms and not 56 (medians of 15, alternating). One of 1,000 took 2.2 s, and 2.4 without (of 3), which is noise.

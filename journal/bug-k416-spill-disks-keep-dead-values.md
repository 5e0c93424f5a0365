# K416: spill disks fill with dead values

**Found by:** An independent tester.

**How it showed.** A loop persisted a small summary of each year, from chunks of 48 kB that spilled. After a few years a job failed for want of room, while `status` showed almost nothing spilled.

**Cause.** Only values of 64 KiB or more gave their space back as they were deleted. The rest did so when their file of 256 MiB had no value left, and each file had one that stayed. A value of any size that was deleted while it was being written kept its space too.

**Fix.** Values lie end to end, so a file now counts how many begin or end in each block of the disk. A block is given back when its last value goes. A living value therefore keeps at most two blocks more than its size.

**Cost.** 256 kB of memory for each spill file, and a system call for each run of neighbouring values that is deleted.

**Tests.** `test_deleted_values_give_their_disk_back_whatever_their_size`, and the script by hand.

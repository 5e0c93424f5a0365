# N143: the reader of a GPU task's value lacks its library

**Found by:** An independent tester.

**How it showed.** A GPU task returned an object of a library that only the GPU worker had, and that it imported itself. The next task, `weights.get()`, asked for no resource. It failed with "could not unpickle" in 5 runs of 5.

**Promise.** B1: a right program fails.

**Cause.** Since V75's second fix, `environments._rank` gives ordinary tasks to the kind of worker with the most slots, and they never run beside the GPU. Before, such a reader followed its input.

**In af1c33f2.** Not known. The case passes on c04b055d.

**Fix.** A graph prefers the workers that have its resources. One that began before they joined still keeps its ordinary tasks on the others.

**Test.** `tests/bugs/operating/reader_of_a_gpu_value_lacks_its_library.py`.

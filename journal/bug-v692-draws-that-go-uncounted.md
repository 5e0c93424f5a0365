# V692: two draws after the script's seed went uncounted

**Found by** a developer, by reading the fix for [V418](bug-v418-the-scripts-seed-misses-tasks.md). No release had it.

**How it showed.** After a task had fitted an `SVC`, any number of tasks in that executor got the same `np.random.randint(8)`. After the script had drawn an odd number of normal numbers, the first task of each executor got the same `np.random.normal()`. Neither raised.

**Cause.** Each task starts from the script's state, and the state that an unused draw leads to was remembered for the next. A spare normal number is kept outside the bits, which were all that was watched.

**Fix.** That state is forgotten with its task, and the use of the script's spare number counts as a draw.

**Cost.** One more read of the state for each task, if the script has left a spare number.

**Test.** `test_a_draw_is_not_excused_by_an_earlier_tasks_unused_one` and `test_a_spare_normal_number_is_a_draw_too`.

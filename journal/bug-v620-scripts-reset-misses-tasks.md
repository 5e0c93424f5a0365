# V620: the script's reset of a module's table misses tasks

**Found by** an independent tester.

**How it showed.** Each round set `TOTALS[:] = 0`, and one task added to it. The second round went on from the first. 0.4.0 was right. V630 was its like: a sampler that the script seeded again was refused.

**Cause.** The fix for V401 made such a global the image's, where each graph had got a copy. A reset to what the script's own still holds is no change to the image.

**Fix.** An executor digests what it shares with a script's function, and the globals that an unnamed function uses. If they have changed when a new graph begins, it loads the modules again. What holds a random generator is copied as before.

**Cost.** A digest of each for every graph, and a load if tasks fill them. Futures that are submitted together are one graph, and share them.

**Test.** `test_a_later_graph_does_not_see_what_a_task_left_in_such_a_table` and `test_the_script_may_seed_such_an_objects_generator_again`.

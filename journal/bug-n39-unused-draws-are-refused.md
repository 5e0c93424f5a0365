# N39: `LassoCV` with a `RandomState` is refused through joblib

**Found by:** An independent tester.

**How it showed.** Each fold draws a seed from the one generator, and cyclic descent never uses it. The fit raised, where it had given the serial answer. Also refused are a generator that the client seeds again between calls, which looks just like one that was left alone, and `LatentDirichletAllocation`, whose batches do draw alike.

**Cause.** The fix of V22 refuses the second call to draw from one state.

**Fix.** Nothing outside a task can tell whether a draw was used, so joblib's batches now get the serial numbers (`client/futures/relay.py`). All start at once, since most never draw. Each reports which generators it read and where it left them. They are judged in order: one that read a state which an earlier one changed is run again, and each end state is put in the caller's generator. Later batches then start one at a time. A call marked `at_most_once` raises instead of running again, as does one whose caller draws meanwhile.

For `submit`, the client marks a generator in a way that seeding undoes and no draw shows, and takes one that has lost its mark for a new one. A `RandomState` gets `-0.0` as its unused spare number, and a `random.Random` a stand-in for `seed` and `setstate`.

Other parts of the report are mended by [V28](bug-v28-draws-through-the-bits.md).

**Still open** for `submit`, `map` and graphs. Their tasks cannot advance the caller's generator, which is in use while they run, so an unused draw is still refused. A `Generator` has no field for a mark that leaves its `state` equal, and a `RandomState`'s saved state takes the mark with it, so setting those back looks like leaving them alone.

**Test.** `test_joblibs_calls_get_the_serial_numbers`, `test_one_that_is_seeded_again_between_calls_is_not_refused`, `tests/bugs/client/watched_generators_refuse_lassocv_and_miss_qmc.py` and `tests/bugs/client/reseeded_generator_and_lda_are_refused.py`. `test_a_generator_may_be_set_back_between_calls` is expected to fail.

**Cost.** joblib's calls that draw from one generator run one at a time, about 12 ms a batch, and the first few are started twice. `get_state` shows the `-0.0`, which `==` takes for `0.0`, but `numpy.testing.assert_equal` does not. A pickle [leaves it out](bug-n58-marked-random-state.md).

## A module's seed, and models that ignore theirs

`SVC.fit` and `Lasso.fit` draw one number from `numpy.random`, and by default never use it. With `np.random.seed` at the top of a module, a second executor's fit was refused.

| Option | Verdict |
|---|---|
| Give each executor a stream of its own | No: a seeded program would get other numbers, silently |
| Run the task again from another state, and compare | No: it repeats unknown code, and equal once is not equal always |
| Give the model a generator to throw away | No: a later draw in the same task would be one behind the serial run's, where it had been right |
| Know those fits, and let the draw happen | Taken (`executor/unused_draws.py`) |

A stream that has moved by exactly those draws stays watched. They do move a serial run's stream, so a second claim is shared by all who repeat one, and is
exclusive for whoever uses a number. The later of the two is refused. It costs one more round trip for each executor, and a copy of the generator for each fit.
Other libraries' unused draws are still refused. Test: `test_only_a_seed_that_goes_unused_may_be_repeated`.

# H33: a loop of persists is computed again in the client

**Found by:** An independent tester.

**How it showed.** Thirty steps on a frame with text cost the client 25 s of processor time, and kept dropped frames on the workers, with no `set_index`.

**Cause.** The fixes of V4 and H29 together made each dropped frame again from the start, to digest it.

**Fix.** A frame that can be made again is neither digested nor kept when it is dropped. When divisions are chosen, it and those behind it are made in one pass.

**Test.** `tests/bugs/client/loop_of_persists_is_run_again_in_the_client.py`.

**Cost.** That pass is given up after 2 GiB of results, and the divisions may then differ, as V4 says.

**Since then** [V4](bug-v4-divisions.md) has another fix, and nothing is made again in the client. That cost has gone with it.

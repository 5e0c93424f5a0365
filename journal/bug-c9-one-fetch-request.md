# C9: one fetch request froze a worker past its lease

**Found by:** An independent tester.

**How it showed.** An analyst with 100 graphs asked for four million values, and the worker stood still for a minute.

**Cause.** The limit on a request was kept only by the sender, and each value was tried against each graph, on the event loop.

**Fix.** The server refuses a longer request, an analyst's before it is decoded. A value's graph is looked up directly. All analysts together, relayed ones too, get 4,096 checks in a turn of the loop.

**Test.** `test_a_long_request_is_refused_and_one_within_the_limit_is_answered`.

**Cost.** An analyst's fetch takes two more turns of the worker's loop.

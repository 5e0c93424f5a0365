# J405: a drain drops second copies before it has saved anything

**Found by:** An independent tester.

**How it showed.** Both holders got notice. The second dropped all its copies and exited, and the first died 0.3 s later.

**Cause.** `copies.tend` struck off every backup on a leaving worker. Without storage, a leaver also let go as soon as one other worker had the value, though that one's notice could be milliseconds behind.

**Fix.** A confirmed second copy stays until a worker that is staying has the value. Where only one worker stays, the state's disk stands in for the second, as storage did.

**Cost.** Going from two workers to one now writes the kept data to the state's disk. When a whole pool drains, a worker that holds only second copies stays for its grace too.

**Test.** `test_both_holders_drain_and_one_dies_before_it_has_saved`.

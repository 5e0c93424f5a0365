# V62: an owner that cannot be pickled is tried again for each object

**Found by:** An independent tester.

**How it showed.** 3,000 objects of a subclass of `Counter` took 25 s to send, if each pointed to an owner that listed them all and had a lock. The fixes of V52 and V53 caused it.

**Cause.** The trial of attributes remembered no failure, and each walked the whole list.

**Fix.** Each attribute is tried apart, and its verdict is kept by its id until that value has been pickled (`values/subclasses.py`).

That left it quadratic if each reached the owner through an object of its own, such as a list. Now what two failed trials have both met is tried by itself, and a trial stops at anything that is known to fail. Giving up after some failures would have silently dropped attributes that can travel.

**Test.** `test_an_owner_that_cannot_be_pickled_is_tried_once`.

**Cost.** The verdicts' memory, for one value. After a failure, that value's trials call Python for each object.

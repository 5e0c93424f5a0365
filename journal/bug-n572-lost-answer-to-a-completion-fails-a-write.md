# N572: a lost answer to a multipart upload's completion fails the write

**Found by** an independent tester, as a lead from reading.

**How it showed.** On a mock that answers the completion with `NoSuchUpload`, as S3 may when botocore repeats that request, the write raised `FileNotFoundError`. It was not tried on S3 itself.

**Cause.** That answer was taken for a lasting error.

**Fix.** It counts as passing, so the conditional write begins again from its look.

**Cost.** None.

**Test.** `test_a_completion_whose_answer_was_lost_is_made_again` in `tests/faults/test_ended_writes.py`.

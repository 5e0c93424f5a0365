# V13: collecting a job puts back an old class

**Found by:** An independent tester.

**How it showed.** After `client.job(id)`, a notebook's class had its old attributes and globals.

**Cause.** A detached job's plan was a plain cloudpickle, which redefines classes as it is loaded.

**Fix.** It is encoded like any other value. Older plans still load.

**Test.** `test_collecting_a_job_leaves_the_analysts_class_alone`.

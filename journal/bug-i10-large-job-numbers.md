# I10: one analyst's job numbers kept everybody out of the history

**Found by:** An independent tester.

**How it showed.** While one client numbered its jobs from 10^9, nobody's jobs or usage were recorded, and its jobs could not be cancelled by id.

**Cause.** An id could have only nine digits. The error ended a transaction that held other users' jobs too.

**Fix.** Every graph that the scheduler accepts has an id that parses, and an id out of range is refused. A job that cannot be encoded or written is left out alone, with a message.

**Test.** `test_every_job_has_an_id` and `test_a_job_that_cannot_be_archived_costs_no_other_its_place`.

**Cost.** None.

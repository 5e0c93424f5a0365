# J19: a link to the cluster file led to another state

**Found by:** An independent tester.

**How it showed.** A standby that was given a link started empty, with no users, and the real state was later set aside as old.

**Cause.** The private folder was named after the path as typed.

**Fix.** It is named after the file that the link leads to. One that an earlier release made beside the link is used if there is no other.

**Test.** `test_a_link_to_the_cluster_file_leads_to_the_same_state_and_users`.

**Cost.** None.

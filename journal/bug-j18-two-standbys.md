# J18: two standbys stranded every worker

**Found by:** An independent tester.

**How it showed.** Both took over in turn, and the issued files kept the loser's address for good.

**Cause.** A standby waited 2 s between its decision and its claim, and claimed whatever was there by then. Issued files were rewritten only if they had exactly the previous address.

**Fix.** A standby claims at once, and only the epoch that it saw fall silent. If it is too late it goes back to waiting. Every start puts right each issued file that differs, unless it was pointed at a proxy.

**Test.** `test_of_two_standbys_one_takes_over_and_the_other_is_next` and `test_an_issued_file_that_missed_a_move_is_put_right_and_one_for_a_proxy_is_not`.

**Cost.** Each start reads the issued files.

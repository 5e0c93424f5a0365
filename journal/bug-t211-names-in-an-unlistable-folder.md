# T211: others can read the names in a folder that they may not list

**Found by** an independent tester.

**How it showed.** While a graph wrote `patient-4711-0.csv` in a folder of mode 711, another account read that name from the fence's `claim`. Such a folder protects its files by their names alone.

**Cause.** Anybody may list the home. A stand-in's name there ends in its fence's, so the fence can be entered without listing the stand-in.

**In 2cd11efb.** The fence's random name lay in the folder itself, and the same account read nothing.

**Fix.** A stand-in's name ends in a hash of its fence's, and rivals find the fence by listing the stand-in, which has its folder's rights. So it is found by the same accounts as in 2cd11efb. Closing only the claim would have left the lists of staged pieces open.

**Test.** `test_the_names_in_a_folder_that_cannot_be_listed_are_not_shown`, in `tests/bugs/test_lasting_folder.py`.

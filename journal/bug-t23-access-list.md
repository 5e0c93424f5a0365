# T23: an overwritten file lost its access list

**Found by:** An independent tester.

**How it showed.** The colleague on the list lost access, and the file's whole group gained it.

**Cause.** The new file got only the old one's owner and mode, whose group bits are the list's mask.

**Fix.** It gets the list and the other extended attributes, and loses a list that it only inherited. If the list or the group cannot be kept, the group's rights are cut. Staging folders get their parent's list.

**Test.** In `tests/client/test_previous_files.py`: `test_an_overwritten_file_keeps_its_access`.

**Cost.** A few system calls for each file.

# V514: an open text file arrives at another place

**Found by** an independent tester.

**How it showed.** A task that was given a file after `readline()` read latitude 52.5 as 2.5, if the header had a Windows line end or a degree sign.

**Cause.** The copy holds the decoded text, and counts characters. It was given the file's position, which counts bytes.

**Fix.** The place is found by the length of the text that is left (`values/foreign.py`). The copy also keeps the file's `newline`, without which it ended lines only at a line feed.

**Cost.** The file is read up to three times as it is pickled.

**Test.** The script of V514, by hand, and `tests/values/test_text_files.py`.

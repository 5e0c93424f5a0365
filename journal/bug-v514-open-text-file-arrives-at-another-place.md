# V514: open text file arrives at another place

**Found by:** An independent tester.

**How it showed.** A task that is given an open text file after `readline()` loses characters if the header has CRLF or a degree sign: latitude 52.5 is read as 2.5.

**Cause.** The copy is a `StringIO` that is given a byte offset (`foreign._FileCopy`, and cloudpickle for mode "r").

**Open.**

**Script.** `tests/bugs/found_in_0_4/clients/open_text_file_arrives_at_another_place.py`, run by hand.

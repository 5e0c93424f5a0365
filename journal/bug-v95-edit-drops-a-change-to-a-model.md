# V95: an edit drops the script's change to a pydantic model

**Found by:** An independent tester named edits to such modules. We found this case when we tried them.

**How it showed.** The script set `h.CFG.name = "b"`, and another field's default was then edited. Tasks had the default name, with no error.

**Cause.** A model was described as a whole, and [an edit prevails](bug-v90-edit-keeps-what-the-script-only-read.md) over what cannot be compared entry by entry.

**Fix.** Models and settings of the analyst's classes are described field by field, as dataclasses are, with their extra and private values.

**Test.** `test_an_edit_and_the_script_may_change_different_fields_of_a_model`.

**Cost.** None that we know of.

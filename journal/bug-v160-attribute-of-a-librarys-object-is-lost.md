# V160: an attribute of a library's object is lost

**How it shows.** A module sets `T.source = Path("obs.csv")` on a `DataFrame`, or an enum on an object of its own subclass of that. A task gets the default of its `getattr`, or the class's value. An independent tester found it.

**In 2cd11efb** it was right, since executors imported the module again.

**Cause.** The library's pickle leaves the attribute out. At first every such attribute was lost. Then public ones with plain values were added, and others were not.

**Fix.** `values/image_attributes.py` asks whose the attribute is, and no longer what it is called or holds. One that no class of the library declares or stores on `self` is the analyst's. So is one that an own module assigns on import, which also replaces the copy's own. It travels like a global, so what cannot be sent raises when it is used.

| Option | Why not |
|---|---|
| Send the whole dictionary | A `Series` would bring its parent frame, each read of a column would change the image, and a kept hash or a flag for a dropped connection would be wrong in the task |
| Rebuild the object in the script, and see what is missing | That runs `__setstate__` and `__del__` on state that the original shares |

A library's own attribute that the *script* overwrites, and that its pickle drops, is as that pickle has it. So it was in 2cd11efb.

**Test.** `test_so_it_does_a_private_one_or_an_object`, `test_a_librarys_object_has_whatever_attributes_it_was_given` and `test_an_attribute_of_a_librarys_own_is_as_the_module_set_it`.

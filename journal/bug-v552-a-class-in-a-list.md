# V552: a later run gets a copy of a class that no global names

**Found by** a developer, while fixing [V402](bug-v402-unnamed-class-arrives-as-two.md).

**How it showed.** A member of an enumeration that a module kept in a list was not equal to itself, once a later run had it from a dataset.

**Cause.** Its id said where the class was only if that was a global, or one step from it.

**Fix.** The id has the shortest path through tables, lists, own objects, classes and closures. A place in a list counts only while the list has the same length.

**Cost.** One walk over the modules, when such a class first appears.

**Still open** for a class that only a cache, a set or a library's object holds. A later run's cache may be empty, and to call its function would run the analyst's code unasked. To raise would stop programs that only read the object.

**Test.** `test_a_later_run_of_the_script_finds_such_a_class_again`.

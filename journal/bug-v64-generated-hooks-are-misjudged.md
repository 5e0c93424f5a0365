# V64: what a generated hook leaves out is misjudged

What this entry calls open now gives the serial answer or raises: see [copies that differ](copies-that-differ.md).

**Found by:** An independent tester.

**How it showed.** An item lost the attribute that its container had given it, where its dataclass has a `ClassVar` or `InitVar` of that name, or has an attrs base. Plain pickle keeps it. And a container converted again if an attrs item had cached its hash or a property.

**Cause.** The last change for V59 takes every name in `__dataclass_fields__` for one that the hook pickles, and attrs' own slots for the analyst's. The first is new since V45's fix.

**Fix.** Open: it was found too late to try one. Only the fields of the class that has the hook should count, by `dataclasses.fields`.

**Test.** `tests/bugs/client/generated_hooks_are_misjudged.py`, expected to fail.

**Cost.** None that we know of.

# V112: a getter's scratch folder is shared

**Found by:** An independent tester.

**How it showed.** A module made its scratch folder on first use, named by `uuid4`. After the script had tried one station, tasks read each other's files. af1c33f2 was right.

**Cause.** Executors were given the script's folder, and only ids that an import draws were known as such.

**Fix.** What a getter draws now goes by the rule for imports. It is each process's own if its words say scratch, unless the module only writes there. Otherwise it is the script's, and a machine's tasks take turns at files that it names, as in V86.

**Test.** `tests/bugs/analyst/scratch_folder_of_a_getter_is_shared.py`.

**Cost.** V86's, for those ids too.

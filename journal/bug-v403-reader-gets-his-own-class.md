# V403: a dataset's objects take the reader's class

**Found by** an independent tester.

**How it showed.** Bob got `[10, 20]` where Ada got `[283, 293]`, since both had a `utils.py`. Carol had none, and got `ModuleNotFoundError`.

**Cause.** Own modules' classes are pickled by name, and a reader has no image of the owner's.

**Fix.** A dataset with readers has a second pickle, with the owner's definitions by value (`usercode/copying.py`). A job asks each chunk that may hold objects whether it has any, and another makes copies of those that do. Giving readers the image was rejected, since it has all that the owner's modules hold, passwords too. One set of chunks for both would have taken the owner's own classes from her.

**Cost.** Publishing for readers reads each chunk once, unless it is a plain array, and keeps those chunks twice. A first version gave copies even to analysts who share one file, for whom `isinstance` was then false. A class's id now has its file, and a reader who has imported that one keeps his class. What 0.4.0 published stays as it is (V551), since nothing says which of its names were the owner's.

**Test.** The script of V403, by hand, and `test_a_datasets_reader_gets_copies_of_the_owners_definitions`.

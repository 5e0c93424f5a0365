# N213: a script's `ctypes` library fails obscurely (open)

**Found** while the manual's examples were written.

**How it shows.** A task that uses a script's global `ctypes.CDLL` fails with "CType_Type has no attribute '__mul__'". A module's raises with the remedy.

**Cause.** Not traced. By the error, the library's class of functions is sent by value.

**Test.** `test_a_scripts_ctypes_library_is_right_or_named` in `tests/bugs/test_ordinary_modules.py` is expected to fail.

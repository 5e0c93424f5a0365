# J15: a late network destroyed healthy values

**Found by:** An independent tester.

**How it showed.** With every link a second or two late and nobody dead, the only copy of an unseeded future was written off.

**Cause.** Three timeouts condemned a holder, though each came from a fresh reader with the shortest patience, and whatever the copy was worth.

**Fix.** The last copy of a value that may not come back the same is *precious* (`keeping.py`). Complaints about it do not count while either worker is late, and it takes nine of them, or three over four leases.

**Test.** The script is in `tests/bugs/core/`.

**Cost.** A holder that answers pings and serves nobody holds up such a graph for longer.

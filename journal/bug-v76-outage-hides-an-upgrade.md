# V76: an upgrade during an outage is mixed into a running graph

**Found by:** An independent tester.

**How it showed.** A graph returned 87 values of one version and 73 of another.

**Cause.** A graph's age is by the core's clock, which stands still in an outage, so the change seemed older than the graph. The replaced worker also reported its launcher's old versions.

**Fix.** A replaced worker reports what is installed now, so the scheduler keeps the graph off it. An executor also compares a changed library with that report, whatever the graph's age.

**Test.** `tests/bugs/operating/outage_hides_an_upgrade_in_place.py`.

**Cost.** The age itself still leaves outages out, which matters for a module that has no version.

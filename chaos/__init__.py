"""Run many clients against real processes under faults, and judge the record by the promises."""

"""Checked benchmarks of Tidegraph and its peers. See README.md in this folder."""

"""Scripted races, from the files in the repository's ``scenarios/`` folder."""

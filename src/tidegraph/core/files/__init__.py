"""Decide what becomes of the files of runs that do not finish. ``protocol.begun`` has the messages.

* ``logs`` has what each run has changed, for its task's next run to undo, and whose turn it is.
* ``repeating`` says whether a task may run again after that.
* ``begun`` has the files that were left half written, for whoever meets them.
* ``readings`` and ``stranded`` have what finished runs have read, and left where others cannot see.
* ``machine`` steps those, and ``facts`` is all that they know of the scheduler's own core.
"""

from tidegraph.core.files.machine import FilesCore

__all__ = ["FilesCore"]

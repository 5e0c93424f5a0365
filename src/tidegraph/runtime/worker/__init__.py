"""The worker process: it carries out its core's instructions and never unpickles user data.

* ``config`` and ``launcher``: settings, and starting one worker or many.
* ``process``: what outlives an incarnation, namely the port and the link to the scheduler.
* ``incarnation``: one core and its driver.
* ``slot``: a succession of executors, seen from outside. ``child``: the process of one.
* ``store`` and ``spill``: held values. ``graphs``: recipes' preambles and blobs.
* ``memory``: the limit, and how much is in use.
"""

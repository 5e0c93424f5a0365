"""The vocabulary that the processes and their cores share. Data only.

* ``names``: what the integers mean, and limits that both ends must agree on.
* ``control``: messages between the scheduler's core and a worker's core.
* ``jobs``: messages between the scheduler's core and a client.
* ``scheduler_io`` and ``worker_io``: each core's settings, stimuli and instructions.
* ``wire``: messages that carry user data, which no core sees and no log holds.
"""

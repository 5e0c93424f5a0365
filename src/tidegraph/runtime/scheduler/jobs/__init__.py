"""What becomes of each job, for people: its page, its report, and the history. No core sees it.

* ``registry`` is the way in. It looks at each running job now and then, and at the ``survey``
  of the workers, as often as ``pacing`` allows.
* ``record`` gathers what is known of one job, with the help of ``operations`` and ``stream``.
* ``causes`` says where its time went, and what limited it.
* ``archive`` keeps ended jobs and daily usage on disk.
* ``stories`` reads the event logs for ``tidegraph why``.
"""

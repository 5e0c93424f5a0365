"""Graphs in Tidegraph's own form, which the client makes and executors run.

``edges`` and ``order`` are their structure, and ``recipes`` their tasks. ``exchange`` and
``rewrites`` are all-to-all operations. Lazy collections that users have pickled name those two and
``once``, which therefore keep their places. This file imports nothing, so that executors and the
scheduler pay only for what they use.
"""

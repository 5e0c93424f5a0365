"""The analyst's side: submit graphs, wait for them, and collect their answers.

The caller's thread compiles, pickles and unpickles. One background thread for each client owns
the sockets, and never runs user code.

* ``client`` and ``job``: the public interface. ``local``: a cluster on this machine.
* ``dask_defaults``: Dask's settings while a client is open.
* ``compile``: from Dask's graph to what the scheduler is sent.
* ``connection``: the background thread, and the session with the scheduler.
* ``remote_graph``: one graph in a session. ``upload`` sends it, and ``gather`` fetches its outputs.
* ``inner``: a task as the client of its own graph.
* ``endings``, ``notices`` and ``progress``: what the user is told.
* ``environment`` and ``own_modules``: how the analyst's own modules reach the tasks.
"""

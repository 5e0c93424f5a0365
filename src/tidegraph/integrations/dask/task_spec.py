"""Dask's private task classes, for the code outside this package that builds tasks."""

from dask._task_spec import Alias, DataNode, GraphNode, List, Task, TaskRef, convert_legacy_graph

__all__ = ["Alias", "DataNode", "GraphNode", "List", "Task", "TaskRef", "convert_legacy_graph"]

"""Load what earlier releases pickled, though it names modules that have moved since.

Whoever moves a module that a release had gives it a line here. A module that a task's result can
name must not move, since that result's fingerprint would change.
"""

import io
import pickle
import re
from typing import Any, Final

MOVED: Final = {
    "client.building": "integrations.in_client.building",
    "client.exchanges": "integrations.in_client.exchanges",
    "client.forerunners": "client.replaced_data",
    "client.futures.relay": "client.futures.random_states",
    "client.kept_marks": "integrations.in_client.kept_marks",
    "client.mark_hooks": "integrations.in_client.mark_hooks",
    "graph.compile": "client.compile",
    "graph.compile.chain_writer": "client.compile.chain_writer",
    "graph.compile.compiler": "client.compile.compiler",
    "graph.compile.exchanges": "client.compile.exchanges",
    "graph.compile.grid_stores": "client.compile.grid_stores",
    "graph.compile.groups": "client.compile.groups",
    "graph.compile.layered": "client.compile.layered",
    "graph.compile.packed_keys": "client.compile.packed_keys",
    "graph.compile.recipe_writer": "client.compile.recipe_writer",
    "graph.dask": "integrations.dask",
    "graph.dask.adapter": "integrations.dask.adapter",
    "graph.dask.blocks": "integrations.dask.blocks",
    "graph.dask.calls": "integrations.dask.calls",
    "graph.dask.chains": "integrations.dask.chains",
    "graph.dask.collections": "integrations.dask.collections",
    "graph.dask.columns": "integrations.dask.columns",
    "graph.dask.editing": "integrations.dask.editing",
    "graph.dask.fusion": "integrations.dask.fusion",
    "graph.dask.key_table": "integrations.dask.key_table",
    "graph.dask.late_writes": "integrations.dask.late_writes",
    "graph.dask.layers": "integrations.dask.layers",
    "graph.dask.layers.chains": "integrations.dask.layers.chains",
    "graph.dask.layers.cohorts": "integrations.dask.layers.cohorts",
    "graph.dask.layers.column": "integrations.dask.layers.column",
    "graph.dask.layers.grid": "integrations.dask.layers.grid",
    "graph.dask.layers.layered_scan": "integrations.dask.layers.layered_scan",
    "graph.dask.layers.nodes": "integrations.dask.layers.nodes",
    "graph.dask.layers.overlaps": "integrations.dask.layers.overlaps",
    "graph.dask.layers.pieces": "integrations.dask.layers.pieces",
    "graph.dask.layers.selection": "integrations.dask.layers.selection",
    "graph.dask.layers.sizes": "integrations.dask.layers.sizes",
    "graph.dask.layers.tables": "integrations.dask.layers.tables",
    "graph.dask.layers.tabulating": "integrations.dask.layers.tabulating",
    "graph.dask.lazy_partitions": "integrations.dask.lazy_partitions",
    "graph.dask.persisted": "integrations.dask.persisted",
    "graph.dask.releases": "integrations.dask.releases",
    "graph.dask.renaming": "integrations.dask.renaming",
    "graph.dask.scan": "integrations.dask.scan",
    "graph.dask.serial_names": "integrations.dask.frames.serial_names",
    "graph.dask.shuffles": "integrations.dask.shuffles",
    "graph.dask.slices": "integrations.dask.slices",
    "graph.dask.task_spec": "integrations.dask.task_spec",
    "graph.dask.translate": "integrations.dask.translate",
    "graph.dask.transposes": "integrations.dask.transposes",
    "graph.dask.travelling_marks": "integrations.dask.travelling_marks",
    "graph.dask.unfusing": "integrations.dask.unfusing",
    "graph.dask.unknown_divisions": "integrations.dask.frames.unknown_divisions",
    "graph.order.numbering": "integrations.dask.numbering",
    "graph.recipes.accessors": "usercode.accessors",
    "graph.recipes.cache_downloads": "integrations.fsspec.cache_downloads",
    "graph.recipes.cache_versions": "integrations.fsspec.cache_versions",
    "graph.recipes.cached_copies": "integrations.fsspec.cached_copies",
    "graph.recipes.chunk_keys": "filesystem.chunk_keys",
    "graph.recipes.environment": "usercode.environment",
    "graph.recipes.fencing": "filesystem.fencing",
    "graph.recipes.imports": "usercode.imports",
    "graph.recipes.library_hooks": "library_hooks",
    "graph.recipes.listings": "integrations.fsspec.listings",
    "graph.recipes.module_values": "runtime.executor.own_modules.old_modules",
    "graph.recipes.settings": "usercode.settings",
    "graph.recipes.sources": "usercode.sources",
    "graph.recipes.storage_errors": "integrations.fsspec.storage_errors",
    "graph.recipes.surroundings": "usercode.surroundings",
    "graph.recipes.warning_filters": "usercode.warning_filters",
    "graph.writes": "integrations.writers",
    "graph.writes.abandoned": "writes.abandoned",
    "graph.writes.addresses": "writes.addresses",
    "graph.writes.append_records": "integrations.writers.zarr.append_records",
    "graph.writes.appends": "integrations.writers.appends",
    "graph.writes.assembling": "integrations.writers.assembling",
    "graph.writes.caches": "integrations.writers.remote.caches",
    "graph.writes.claims": "writes.claims",
    "graph.writes.cleanup": "writes.cleanup",
    "graph.writes.client_side": "integrations.writers.client_side",
    "graph.writes.diverting": "integrations.writers.diverting",
    "graph.writes.durability": "writes.durability",
    "graph.writes.fences": "writes.fences",
    "graph.writes.file_calls": "integrations.writers.file_calls",
    "graph.writes.file_targets": "integrations.writers.file_targets",
    "graph.writes.file_writes": "integrations.writers.file_writes",
    "graph.writes.files": "integrations.writers.files",
    "graph.writes.followers": "integrations.writers.followers",
    "graph.writes.icechunk_files": "integrations.writers.zarr.icechunk_files",
    "graph.writes.in_place": "writes.in_place",
    "graph.writes.interrupts": "writes.interrupts",
    "graph.writes.locks": "writes.locks",
    "graph.writes.marks": "writes.marks",
    "graph.writes.older_zarr": "integrations.writers.zarr.older_zarr",
    "graph.writes.one_writer": "integrations.writers.one_writer",
    "graph.writes.own_writes": "integrations.writers.own_writes",
    "graph.writes.pieces": "writes.pieces",
    "graph.writes.reads": "integrations.writers.reads",
    "graph.writes.referents": "writes.referents",
    "graph.writes.renames": "writes.renames",
    "graph.writes.rivals": "writes.rivals",
    "graph.writes.s3_objects": "integrations.writers.remote.s3_objects",
    "graph.writes.sidecars": "writes.sidecars",
    "graph.writes.skeletons": "writes.skeletons",
    "graph.writes.sources": "integrations.writers.sources",
    "graph.writes.staging": "writes.staging",
    "graph.writes.tables": "integrations.writers.tables",
    "graph.writes.unfilled": "integrations.writers.zarr.unfilled",
    "graph.writes.uploads": "integrations.writers.remote.uploads",
    "graph.writes.writers": "integrations.writers.writers",
    "graph.writes.zarr_appends": "integrations.writers.zarr.zarr_appends",
    "graph.writes.zarr_arrays": "integrations.writers.zarr_arrays",
    "graph.writes.zarr_cells": "integrations.writers.zarr.zarr_cells",
    "graph.writes.zarr_fences": "integrations.writers.zarr.zarr_fences",
    "graph.writes.zarr_identity": "integrations.writers.zarr.zarr_identity",
    "graph.writes.zarr_layouts": "integrations.writers.zarr.zarr_layouts",
    "graph.writes.zarr_reads": "integrations.writers.zarr_reads",
    "graph.writes.zarr_sessions": "integrations.writers.zarr.zarr_sessions",
    "graph.writes.zarr_shards": "integrations.writers.zarr.zarr_shards",
    "runtime.executor.absent_arrays": "integrations.in_executor.absent_arrays",
    "runtime.executor.begun": "runtime.executor.watching.begun",
    "runtime.executor.due_mounts": "runtime.executor.paths.due_mounts",
    "runtime.executor.early_reads": "integrations.in_executor.early_reads",
    "runtime.executor.edits": "runtime.executor.own_modules.edits",
    "runtime.executor.file_news": "runtime.executor.files.file_news",
    "runtime.executor.file_uses": "runtime.executor.watching.file_uses",
    "runtime.executor.file_watch": "runtime.executor.files.file_watch",
    "runtime.executor.lasting": "runtime.executor.watching.weak_references",
    "runtime.executor.left_files": "runtime.executor.files.left_files",
    "runtime.executor.module_generators": "runtime.executor.own_modules.module_generators",
    "runtime.executor.modules": "runtime.executor.own_modules.modules",
    "runtime.executor.mounts": "runtime.executor.paths.mounts",
    "runtime.executor.own_files": "runtime.executor.files.own_files",
    "runtime.executor.path_uses": "runtime.executor.paths.path_uses",
    "runtime.executor.programs": "runtime.executor.files.programs",
    "runtime.executor.read_ahead": "integrations.in_executor.read_ahead",
    "runtime.executor.remote_files": "runtime.executor.files.remote_files",
    "runtime.executor.shards": "runtime.executor.files.shards",
    "runtime.executor.shipped": "runtime.executor.own_modules.shipped",
    "runtime.executor.store_uses": "runtime.executor.watching.store_uses",
    "runtime.executor.unseen_paths": "runtime.executor.paths.unseen_paths",
    "runtime.executor.unused_draws": "integrations.in_executor.unused_draws",
    "runtime.executor.uploads": "runtime.executor.watching.uploads",
    "runtime.executor.whole_chunks": "integrations.in_executor.whole_chunks",
    "runtime.half_files": "runtime.executor.files.half_files",
    "values.heirs": "values.subclass_lists",
    "values.namesakes": "values.earlier_runs",
}
"""From old names to present ones, both under ``tidegraph``."""

_OLD_NAME: Final = re.compile(rf"tidegraph\.(?:{'|'.join(map(re.escape, MOVED))})".encode())
_GIVEN_A_MODULE: Final = {  # pickles call these with a module's name first
    ("importlib", "import_module"),
    ("cloudpickle.cloudpickle", "subimport"),
}


def present_name(module: str) -> str:
    package, _, rest = module.partition(".")
    return f"tidegraph.{MOVED[rest]}" if package == "tidegraph" and rest in MOVED else module


class Unpickler(pickle.Unpickler):
    def __init__(self, pickled: bytes | bytearray | memoryview, buffers: Any = None) -> None:
        super().__init__(io.BytesIO(pickled), buffers=buffers)
        self._pickled = pickled

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(present_name(module), name)
        if (module, name) in _GIVEN_A_MODULE and _OLD_NAME.search(self._pickled):
            return lambda first, *rest: found(present_name(first), *rest)
        return found


def loads(pickled: bytes | bytearray | memoryview, buffers: Any = None) -> Any:
    """Most pickles have no old name, and those are neither copied nor slowed by ``find_class``."""
    """No old name can be imported, so today's pickles need not be searched for one."""
    try:
        return pickle.loads(pickled, buffers=buffers)
    except ModuleNotFoundError:
        if not _OLD_NAME.search(pickled):
            raise
    return Unpickler(pickled, buffers).load()

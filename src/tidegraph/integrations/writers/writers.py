"""The functions that the tasks of Dask's writers call."""

from typing import Final

STORE: Final = ("dask.array.core", "load_store_chunk")
CSV: Final = ("dask.dataframe.io.csv", "_write_csv")
JSON: Final = ("dask.dataframe.io.json", "write_json_partition")
ORC: Final = ("dask.dataframe.io.orc.arrow", "ArrowORCEngine.write_partition")
PARQUET: Final = ("dask.dataframe.io.parquet.core", "ToParquetFunctionWrapper")
PARQUET_SUMMARY: Final = ("dask.dataframe.io.parquet.arrow", "ArrowDatasetEngine.write_metadata")
NPY: Final = ("numpy", "save")
HDF: Final = ("dask.dataframe.io.hdf", "_pd_to_hdf")
TEXT: Final = ("dask.bag.core", "_to_textfiles_chunk")
AVRO: Final = ("dask.bag.avro", "_write_avro_part")

OPEN_FILES: Final = {  # each with the parameter that takes one of fsspec's ``OpenFile`` objects
    CSV: "fil",
    JSON: "openfile",
    TEXT: "lazy_file",
    AVRO: "f",
}
FILES: Final = frozenset({*OPEN_FILES, ORC, PARQUET, PARQUET_SUMMARY, NPY})
TABLES: Final = frozenset(
    {HDF, ("dask.dataframe.io.sql", "_to_sql_chunk"), ("dask.dataframe.io.sql", "_extra_deps")}
)

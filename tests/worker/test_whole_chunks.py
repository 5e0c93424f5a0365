"""An executor's short cut for a whole Zarr chunk gives what Zarr would, or leaves it to Zarr."""

import os
import pickle
import threading

import dask.array as da
import numpy as np
import pytest

from tidegraph import Client, LocalCluster
from tidegraph.integrations.in_executor.whole_chunks import WholeChunks

zarr = pytest.importorskip("zarr")
numcodecs = pytest.importorskip("numcodecs")
codecs = zarr.codecs

DATA = np.random.default_rng(0).integers(1, 100, (50, 40))
CHUNK = np.s_[20:40, 0:20]
SERVED = {
    "zstd": {},
    "checksum": {"compressors": codecs.ZstdCodec(checksum=True)},
    "blosc": {"compressors": codecs.BloscCodec(cname="lz4", shuffle="bitshuffle")},
    "raw": {"compressors": None},
    "dots": {"chunk_key_encoding": {"name": "default", "separator": "."}},
    "v2": {"zarr_format": 2},
    "v2 blosc": {"zarr_format": 2, "compressors": numcodecs.Blosc()},
    "v2 raw": {"zarr_format": 2, "compressors": None},
}
LEFT = {
    "gzip": {"compressors": codecs.GzipCodec()},
    "twice": {"compressors": [codecs.ZstdCodec(), codecs.ZstdCodec()]},
    "transposed": {"filters": codecs.TransposeCodec(order=(1, 0))},
    "big-endian": {"serializer": codecs.BytesCodec(endian="big")},
    "sharded": {"shards": (40, 40)},
    "v2 fortran": {"zarr_format": 2, "order": "F"},
    "v2 delta": {"zarr_format": 2, "filters": numcodecs.Delta("<i8")},
}


def stored(path, data=DATA, chunks=(20, 20), **options):
    return zarr.create_array(path, name="in/group", data=data, chunks=chunks, **options)


def is_served(array, selection=CHUNK):
    """Either way, the outcome must be Zarr's own."""
    asked = []

    def original(array, selection):
        asked.append(selection)
        return array[selection]

    def outcome(read):
        try:
            part = read(array, selection)
        except Exception as error:
            return repr(error), repr(error.__context__)
        return pickle.dumps(part), part.strides, part.flags.writeable, part.flags.owndata

    ours = outcome(lambda *arguments: WholeChunks().index(original, *arguments))
    assert ours == outcome(zarr.Array.__getitem__)
    return not asked


@pytest.mark.parametrize("name", SERVED | LEFT)
def test_only_plain_formats_are_served(tmp_path, name):
    assert is_served(stored(tmp_path, **(SERVED | LEFT)[name])) == (name in SERVED)


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("dtype", ["?", "u1", "i2", "f2", "f4", "c16", ">f4", "M8[s]"])
def test_element_types(tmp_path, dtype, version):
    served = is_served(stored(tmp_path, DATA.astype(dtype), zarr_format=version))
    assert served or dtype in (">f4", "M8[s]")


@pytest.mark.parametrize("length", [1, 255, 256, 65_791, 65_792, 5_000_000])
def test_every_width_of_a_frames_stated_size(tmp_path, length):
    assert is_served(stored(tmp_path, np.ones(length, "u1"), (length,)), np.s_[:,])


@pytest.mark.parametrize(
    "part", np.s_[10:30, :20, 40:, 40:60, :19, :40, :40:2, 19::-1, 0, ..., [0, 1], 0.0:20.0]
)
def test_only_whole_chunks_are_served(tmp_path, part):
    assert is_served(stored(tmp_path), (part, slice(20))) == (part == slice(20))


@pytest.mark.parametrize("name", SERVED)
@pytest.mark.parametrize("harm", ["missing", "empty", "cut", "doubled", "smaller", "larger"])
def test_a_damaged_chunk_is_left_to_zarr(tmp_path, name, harm):
    def first_chunk(folder, rows):
        array = stored(folder, chunks=(rows, 20), **SERVED[name])
        return array, folder / array.path / array.metadata.encode_chunk_key((0, 0))

    array, file = first_chunk(tmp_path / "own", 20)
    whole = file.read_bytes()
    if harm == "missing":
        file.unlink()
    elif harm in ("smaller", "larger"):
        _, other = first_chunk(tmp_path / "other", 10 if harm == "smaller" else 30)
        other.replace(file)
    else:
        file.write_bytes({"empty": b"", "cut": whole[:-9], "doubled": 2 * whole}[harm])
    if harm == "cut" and "blosc" in name:  # which Zarr would decompress from beyond its buffer
        assert WholeChunks().index(lambda *_: None, array, np.s_[:20, :20]) is None
    else:
        assert not is_served(array, np.s_[:20, :20])


def test_other_stores_and_settings_are_left_to_zarr(tmp_path):
    class Own(zarr.storage.LocalStore):
        pass

    assert not is_served(stored(Own(tmp_path / "own")))
    assert not is_served(stored(zarr.storage.MemoryStore()))
    stored(tmp_path)
    with zarr.config.set({"array.order": "F"}):
        assert not is_served(zarr.open_array(tmp_path, path="in/group"))


def test_a_store_that_kept_us_waiting_is_left_to_zarr(tmp_path):
    array, reader = stored(tmp_path), WholeChunks()
    file = tmp_path / array.path / "c/0/0"
    content = file.read_bytes()
    file.unlink()
    os.mkfifo(file)
    threading.Timer(0.5, file.write_bytes, [content]).start()
    assert (reader.index(None, array, np.s_[:20, :20]) == DATA[:20, :20]).all()
    assert reader.index(lambda *_: "Zarr's", array, CHUNK) == "Zarr's"
    reader.forget()
    assert (reader.index(None, array, CHUNK) == DATA[CHUNK]).all()


def test_an_executor_takes_the_short_cut(tmp_path):
    def read(array):
        before = threading.active_count()
        return array[CHUNK], threading.active_count() - before

    array = stored(tmp_path)
    with LocalCluster(1) as cluster, Client(cluster) as client:
        chunk, threads = client.submit(read, array).result()
        assert (chunk == DATA[CHUNK]).all()
        assert threads == 0
        assert (da.from_zarr(array).compute() == DATA).all()

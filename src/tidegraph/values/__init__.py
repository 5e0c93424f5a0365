"""Turn results and exceptions into flat blobs and back. Nothing here imports numpy unasked.

In an executor::

    encoded = encode(result)                  # bytes if small, otherwise Parts
    mark = fingerprint(result, encoded)       # before anything can mutate the result
    if isinstance(encoded, Parts):
        file.writelines(encoded.parts)        # len(encoded) bytes, copied once

    argument = decode(blob)                   # bytes, or a view of a copy-on-write mapping
    blob = encode_failure(error, Stage.RUNNING)

In a client, ``decode(blob)`` gives a result and ``decode_failure(blob, key, ...)`` a TaskError.
"""

from tidegraph.values.codec import Parts, decode, encode
from tidegraph.values.failures import Stage, decode_failure, encode_failure
from tidegraph.values.fingerprints import fingerprint

__all__ = [
    "Parts",
    "Stage",
    "decode",
    "decode_failure",
    "encode",
    "encode_failure",
    "fingerprint",
]

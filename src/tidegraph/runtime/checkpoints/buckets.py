"""Packs in a bucket, through fsspec. Tasks may have the same credentials, so all is encrypted.

A pack is cut into objects that one request can write, so a writer that dies leaves no unfinished
upload, which listings would not show. They are ``EPOCH-GRAPH/PACK/0``, ``1`` and so on, and last
the *head*, which has the pack's end. That holds the index, and the whole of a small pack.

The cipher is AES in counter mode, so any range can be read alone. Each pack has its own key, made
from the workers' and a random salt. What is altered then fails the pack's signature or checksums.
"""

import contextlib
import hmac
import io
import os
import posixpath
import secrets
import struct
from collections.abc import Iterator, Sequence
from typing import Any, Final

from tidegraph.net.auth.seals import Seals
from tidegraph.runtime.checkpoints.packs import PackName, Progress, Sink
from tidegraph.runtime.checkpoints.places import note_of, notes_among
from tidegraph.runtime.checkpoints.threads import DaemonPool

_BLOCK: Final = 8 << 20
_END: Final = 128 << 10  # the most of a pack that is in its head
_READ_AHEAD: Final = 256 << 10
_HEADER: Final = struct.Struct("<32sQ32s")  # the salt, the bytes in blocks, and their signature
_SIGNATURE: Final = 32


def root_in(url: str, seals: Seals) -> str:
    """As ``folders.root_of``. Empty with no bucket."""
    return url and f"{url.rstrip('/')}/tidegraph-{seals.storage_name}"


def _derive(key: bytes, *parts: bytes) -> bytes:
    return hmac.digest(hmac.digest(key, b"buckets", "sha256"), b"\0".join(parts), "sha256")


def _stream(key: bytes, salt: bytes, start: int) -> Any:
    """It both encrypts and decrypts, from this byte on."""
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    counter, skipped = divmod(start, 16)
    cipher = Cipher(algorithms.AES(_derive(key, b"cipher", salt)), modes.CTR(counter.to_bytes(16)))
    (stream := cipher.encryptor()).update(bytes(skipped))
    return stream


def _folder_of(name: PackName) -> str:
    return f"{name.epoch}-{name.graph}/{name.pack}"


class Bucket:
    """A ``Place``. See ``sweeper`` for the scheduler's part."""

    writers = 8  # they mostly wait for answers

    def __init__(self, url: str) -> None:
        self.url = url
        DaemonPool(1, "tidegraph-bucket").submit(self._connect)  # imports would use up a notice

    def _connect(self) -> tuple[Any, str]:
        from fsspec.core import url_to_fs

        files: tuple[Any, str] = url_to_fs(self.url, use_listings_cache=False)
        return files

    def ask(self, method: str, name: str, *args: Any, **named: Any) -> Any:
        """Call the file system, with a path below the root."""
        try:
            files, root = self._connect()
            return getattr(files, method)(f"{root}/{name}".rstrip("/"), *args, **named)
        except FileNotFoundError:
            raise FileNotFoundError(f"{self.url}/{name}: no such object or bucket") from None
        except Exception as error:  # each library has its own kinds
            raise OSError(f"{self.url}: {str(error) or type(error).__name__}") from None

    def mark(self) -> None:
        self.ask("pipe_file", "in-use", b"")

    try_out = mark

    def names(self) -> list[str]:
        try:
            return [posixpath.basename(x.rstrip("/")) for x in self.ask("ls", "", detail=False)]
        except FileNotFoundError:
            self.mark()  # which fails if it is the bucket that is missing
            return []

    def remove(self, name: str) -> None:
        """With all that is below it."""
        with contextlib.suppress(FileNotFoundError):
            self.ask("rm", name, recursive=True)

    def remove_pack(self, name: PackName) -> None:
        self.remove(_folder_of(name))

    def address(self, name: PackName) -> str:
        return f"{self.url}/{_folder_of(name)}"

    @contextlib.contextmanager
    def create(self, name: PackName, key: bytes, progress: Progress) -> Iterator[Sink]:
        folder, salt, waiting, sent = _folder_of(name), secrets.token_bytes(32), bytearray(), 0
        stream = _stream(key, salt, 0)

        def send(size: int) -> None:
            nonlocal sent
            self.ask("pipe_file", f"{folder}/{sent // _BLOCK}", bytes(memoryview(waiting)[:size]))
            del waiting[:size]
            sent += size
            progress()

        def write(data: bytes | memoryview) -> None:
            waiting.extend(stream.update(data))
            while len(waiting) >= _BLOCK + _END:
                send(_BLOCK)

        try:
            yield write
            if len(waiting) > _END:
                send(len(waiting) - _END)
            header = _HEADER.pack(salt, sent, _derive(key, b"head", salt, b"%d" % sent))
            self.ask("pipe_file", f"{folder}/head", header + waiting)
        except OSError:
            if sent:
                with contextlib.suppress(OSError):  # then they go with their graph
                    self.remove(folder)
            raise

    def open(self, name: PackName, keys: Sequence[bytes]) -> io.BufferedReader:
        head = self.ask("cat_file", f"{_folder_of(name)}/head", start=0, end=_HEADER.size + _END)
        salt, body, signature = _HEADER.unpack_from(head.ljust(_HEADER.size))
        for key in keys:
            if hmac.compare_digest(_derive(key, b"head", salt, b"%d" % body), signature):
                reader = _Reader(self, name, key, salt, body, head[_HEADER.size :])
                return io.BufferedReader(reader, _READ_AHEAD)
        raise OSError(f"{self.address(name)} is damaged or forged")

    def settle(self, name: PackName, progress: Progress) -> None:
        """An object is durable once it is acknowledged."""

    def prepare(self, name: PackName) -> None:
        """There are no folders to make."""

    abandon = prepare

    def leave_note(self, name: PackName, key: bytes, text: bytes) -> None:
        note = note_of(name)
        self.ask("pipe_file", note, _derive(key, b"note", note.encode(), text) + text)

    def notes(self) -> set[PackName]:
        return notes_among(self.names())

    def read_note(self, name: PackName, keys: Sequence[bytes]) -> bytes | None:
        stored = self.ask("cat_file", note := note_of(name), start=0, end=_END)
        signature, text = stored[:_SIGNATURE], stored[_SIGNATURE:]
        own = (_derive(key, b"note", note.encode(), text) for key in keys)
        if not any(hmac.compare_digest(signature, x) for x in own):
            return None
        try:
            self.ask("cat_file", f"{_folder_of(name)}/head", start=0, end=1)
        except FileNotFoundError:
            return None
        return bytes(text)

    def remove_note(self, name: PackName) -> None:
        self.ask("rm_file", note_of(name))


class _Reader(io.RawIOBase):
    def __init__(
        self, bucket: Bucket, name: PackName, key: bytes, salt: bytes, body: int, end: bytes
    ) -> None:
        self.name = bucket.address(name)
        self._bucket, self._folder, self._secret = bucket, _folder_of(name), (key, salt)
        self._body, self._end, self._at = body, end, 0

    def readable(self) -> bool:
        return True

    seekable = readable

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        if (at := offset + (0, self._at, self._body + len(self._end))[whence]) < 0:
            raise OSError(f"{self.name} is damaged")
        self._at = at
        return at

    def readinto(self, room: Any) -> int:
        if self._at >= self._body:
            data = self._end[self._at - self._body :][: len(room)]
        else:
            block, start = divmod(self._at, _BLOCK)
            size = min(len(room), _BLOCK - start, self._body - self._at)
            data = self._bucket.ask(
                "cat_file", f"{self._folder}/{block}", start=start, end=start + size
            )
            data = data[:size]
        room[: len(data)] = _stream(*self._secret, self._at).update(data)
        self._at += len(data)
        return len(data)

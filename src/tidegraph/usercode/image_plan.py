"""How an image of the analyst's own modules is laid out: see ``values.imaging.images``.

Its ``Plan`` is pickled as ``VALUES_BLOB``. Large pieces are blobs of their own, which go by digest.
"""

from typing import Final, NamedTuple

SHARED_PART: Final = ""
"""The module of what belongs to all of them, such as logging's handlers."""


class Piece(NamedTuple):
    blob: bytes  # its digest, or nothing for ``Plan.inline``
    start: int
    end: int


class Part(NamedTuple):
    """One pickle. It refers only to earlier ones."""

    name: str
    module: str
    pieces: list[Piece]  # the pickle, and its buffers
    wanted: list[int]  # the indexes in its memo that later ones refer to
    is_tables: bool = False  # of plain data, which is loaded without the rest of its module


class Module(NamedTuple):
    file: str
    path: list[str] | None  # of a package
    generation: int  # rises with each reload, which empties the caches that tasks have filled
    names: list[str]  # its globals, in order
    children: list[str]  # submodules that only others have imported, and so are not loaded with it
    needs: list[str]  # the own modules that are
    libraries: list[str]  # that it imports
    refusal: str  # why no task may use it, if so
    is_plugin: bool  # a library may keep it, having found it by an entry point or been given it
    inner_names: tuple[str, ...] = ()  # the globals that its lambdas and inner functions may use
    version: str = ""  # see ``own_class_ids.file_of``


class Plan(NamedTuple):
    modules: dict[str, Module]
    aliases: dict[str, str]  # other names that the script has given them in ``sys.modules``
    parts: list[Part]
    inline: bytes
    classes: dict[str, tuple[str, int]] | None = None
    """By cloudpickle's ids, the places of those that their names do not find. None until 0.5.0."""
    renewals: int = 0  # see ``Part.has_lost_objects`` in ``client.own_modules.image_parts``
    has_orders: bool = False  # from sets, which a call that has a table needs its module for

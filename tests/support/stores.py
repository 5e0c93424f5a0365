"""Stand-ins for remote storage."""

import fsspec


class Bucket(fsspec.AbstractFileSystem):
    """A folder, with neither renames nor conditions."""

    protocol = "bucket"

    def __init__(self, folder):
        super().__init__(folder)
        inner = fsspec.filesystem("dir", path=folder, target_options={"auto_mkdir": True})
        self.ls, self.info, self._open, self._rm = inner.ls, inner.info, inner.open, inner.rm
        self.rm = inner.rm

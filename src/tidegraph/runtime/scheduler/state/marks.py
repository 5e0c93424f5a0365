"""Evidence that a state folder is an old copy.

An old copy looks just like one whose last steps went with the power, but it may lack steps that
could not be undone. So each time that such a step is durable, a *mark* is left outside the folder:
beside the cluster file, in any mirror, and with the workers and clients that hear of the step, who
show it to the next scheduler. Marks are signed, or any analyst could have the state thrown away.
"""

import contextlib
import hmac
from pathlib import Path

import msgspec

from tidegraph.net.auth.clusterfile import ClusterFile, private_folder
from tidegraph.protocol.wire import Mark
from tidegraph.runtime.scheduler.state.folder import overwrite
from tidegraph.runtime.scheduler.state.ledger import Ledger

_FILE_BYTES = 128


class Marks:
    def __init__(
        self, cluster_file: Path, cluster: ClusterFile, mirrored: Path | None = None
    ) -> None:
        self._mirrored = mirrored
        self._file = private_folder(cluster_file) / "mark"
        self._key = cluster.credential.key

    def sign(self, epoch: int, steps: int) -> Mark:
        proof = hmac.digest(self._key, f"mark {epoch} {steps}".encode(), "sha256")
        return Mark(epoch, steps, proof[:16])

    def outdates(self, mark: Mark | None, ledger: Ledger) -> bool:
        """Whether this mark is of a step that the state should have, and lacks."""
        return (
            mark is not None
            and mark.epoch >= ledger.origin
            and mark.steps > ledger.steps.get(mark.epoch, -1)
            and hmac.compare_digest(mark.proof, self.sign(mark.epoch, mark.steps).proof)
        )

    def leave(self, mark: Mark) -> None:
        """It need not be synced: a mark that is lost or torn is only less evidence."""
        for file in filter(None, (self._file, self._mirrored)):
            with contextlib.suppress(OSError):
                overwrite(file, msgspec.json.encode(mark).ljust(_FILE_BYTES))

    def require_mirrored(self, ledger: Ledger) -> None:
        """Raises ``OSError`` unless the mirror's mark can be read, and the state has its step."""
        if self._mirrored and self.outdates(_read(self._mirrored), ledger):
            raise OSError("it did not answer at first")

    def last_left(self) -> Mark | None:
        marks = [_read(self._file)]
        with contextlib.suppress(OSError):  # a mirror that fails stops nothing
            marks.append(_read(self._mirrored) if self._mirrored else None)
        return max(filter(None, marks), key=lambda mark: (mark.epoch, mark.steps), default=None)


def _read(file: Path) -> Mark | None:
    try:
        return msgspec.json.decode(file.read_bytes(), type=Mark)
    except (FileNotFoundError, msgspec.DecodeError):
        return None

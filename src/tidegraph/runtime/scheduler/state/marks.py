"""Evidence that a state folder is an old copy.

An old copy looks just like one whose last steps went with the power, but it may lack steps that
could not be undone. So each time that such a step is durable, a *mark* is left outside the folder:
beside the cluster file, in any mirror, and with the workers and clients that hear of the step, who
show it to the next scheduler. Marks are signed, or any analyst could have the state thrown away.

A mirror that fails may be out of reach, and cannot be told that it is old. Marks are then also left
outside the private folder, which would go with the state.
"""

import contextlib
import hmac
from pathlib import Path

import msgspec

from tidegraph.net.auth.clusterfile import ClusterFile, private_folder, real_name, write_private
from tidegraph.protocol.wire import Mark
from tidegraph.runtime.scheduler.state.folder import overwrite
from tidegraph.runtime.scheduler.state.ledger import Ledger
from tidegraph.runtime.scheduler.state.mirror import NoMirror

_FILE_BYTES = 128


class Marks:
    def __init__(
        self, cluster_file: Path, cluster: ClusterFile, mirror: NoMirror | None = None
    ) -> None:
        self._mirror = mirror or NoMirror()
        self._file = private_folder(cluster_file) / "mark"
        self._outer = Path(f"{real_name(cluster_file)}.mark")
        # Seals outlast a change of credentials. Earlier releases signed with the last of these.
        self._keys = *cluster.seals.shelves, cluster.credential.key

    def sign(self, epoch: int, steps: int) -> Mark:
        return Mark(epoch, steps, _proof(self._keys[0], epoch, steps))

    def _is_signed(self, mark: Mark) -> bool:
        proofs = (_proof(key, mark.epoch, mark.steps) for key in self._keys)
        return any(hmac.compare_digest(mark.proof, proof) for proof in proofs)

    def outdates(self, mark: Mark | None, ledger: Ledger) -> bool:
        """Whether this mark is of a step that the state should have, and lacks."""
        return (
            mark is not None
            and mark.epoch >= ledger.origin
            and mark.steps > ledger.steps.get(mark.epoch, -1)
            and self._is_signed(mark)
        )

    def leave(self, mark: Mark) -> None:
        """It need not be synced: a mark that is lost or torn is only less evidence."""
        encoded = msgspec.json.encode(mark).ljust(_FILE_BYTES)
        with contextlib.suppress(OSError):
            overwrite(self._file, encoded)
        self._mirror.leave_mark(encoded)
        if self._mirror.problem and not self._mirror.stands_in:
            with contextlib.suppress(OSError):
                write_private(self._outer, mark, make_folder=False)

    def last_left(self) -> Mark | None:
        marks = [self.in_mirror()]
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            marks.append(msgspec.json.decode(self._file.read_bytes(), type=Mark))
        with contextlib.suppress(OSError, msgspec.DecodeError):
            if self._outer.is_file() and self._outer.stat().st_size <= _FILE_BYTES:
                outer = msgspec.json.decode(self._outer.read_bytes(), type=Mark)
                marks += [outer] * self._is_signed(outer)  # or forged
        return max(filter(None, marks), key=lambda mark: (mark.epoch, mark.steps), default=None)

    def in_mirror(self) -> Mark | None:
        with contextlib.suppress(OSError, msgspec.DecodeError):  # a mirror that fails stops nothing
            return msgspec.json.decode(self._mirror.last_mark(), type=Mark)
        return None


def _proof(key: bytes, epoch: int, steps: int) -> bytes:
    return hmac.digest(key, f"mark {epoch} {steps}".encode(), "sha256")[:16]

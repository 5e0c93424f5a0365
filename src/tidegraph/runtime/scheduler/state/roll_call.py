"""Missing never means empty: a start accounts for every copy of the state that the last one had.

To start without a copy makes it an old one for good, and nothing on the others can show that they
were not rolled back. So each must be given again, or be found with nothing more than the state
that is resumed, or have been given up by the operator. There are three exceptions:

* The state's own folder is not needed if a current mirror is there to catch up from.
* A folder inside the private folder cannot be away while the register is there.
* The default mirror is not needed beside the state's very folder, since no work may wait for
  checkpoint storage. That is not so if files have been put back into the folder.
"""

import asyncio
import contextlib
import os
from collections.abc import Collection
from functools import partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from tidegraph.net.auth.clusterfile import ClusterFile, private_folder, workers_file
from tidegraph.runtime.checkpoints.folders import root_of
from tidegraph.runtime.checkpoints.threads import DaemonPool
from tidegraph.runtime.scheduler.config import SchedulerConfig
from tidegraph.runtime.scheduler.state.files import About
from tidegraph.runtime.scheduler.state.folder import StateError
from tidegraph.runtime.scheduler.state.identities import Look, Site, look_at, stamp, was_restored
from tidegraph.runtime.scheduler.state.mirror import Mirror, NoMirror, part_of
from tidegraph.runtime.scheduler.state.recovery import holds_jobs
from tidegraph.runtime.scheduler.state.register import Register
from tidegraph.runtime.scheduler.state.relocation import Whereabouts
from tidegraph.runtime.scheduler.state.storage_mirror import StorageMirror

_MOST_SITES: Final = 32
_STAMP_SECONDS: Final = 10.0


class RollCall:
    """Nothing is changed before ``record``. A refusal is a ``StateError``."""

    def __init__(
        self, config: SchedulerConfig, cluster: ClusterFile, found: Whereabouts, has_run: bool
    ) -> None:
        self._config, self._cluster, self._found = config, cluster, found
        self._last = last = Register.read(config.cluster_file)
        self.originals = {*last.originals} if found.original else set()
        if found.is_copy:
            self.originals |= {site.path for site in last.sites} | {last.bucket or ""} - {""}
        self._private = os.path.realpath(private_folder(config.cluster_file))
        is_blank = self._last == Register() and not workers_file(config.cluster_file).exists()
        self._is_register_lost = has_run and is_blank
        self._state: Look | None = None
        self._mirror: Look | None = None
        self._storage: Look | None = None
        self._mirror_site: Site | None = None
        self._left_out: dict[str, Look] = {}  # the last start's other folders, by their paths

    async def look(self) -> ClusterFile:
        """Gives the cluster, with an epoch that is later than any which the mirror has seen."""
        config, last = self._config, self._last
        if config.checkpoint_dir is not None:
            root = root_of(config.checkpoint_dir, self._cluster.seals)
            self._storage = await _look_at(config.checkpoint_dir, root)
        if config.state_dir is not None:
            self._state = await _look_at(config.state_dir, config.state_dir)
            if given := config.state_mirror:
                self._mirror = await _look_at(given, part_of(given, self._cluster))
            elif (storage := self._storage) and not self.storage_problem():
                self._mirror = await _look_at(storage.given, part_of(storage.path, self._cluster))
        for site, look in ((last.state, self._state), (last.mirror, self._mirror)):
            if site and site.given not in last.given_up and not (look and look.shows(site)):
                self._left_out[site.path] = await self._look_for(site)
        if self._mirror and self._mirror.last_claim >= self._cluster.epoch:
            self._cluster = replace(self._cluster, epoch=self._mirror.last_claim + 1)
        return self._cluster

    async def _look_for(self, site: Site) -> Look:
        for look in (self._mirror, self._storage):
            if look and look.error and str(look.given) == site.given:
                return look  # rather than wait for it twice
        return await look_at(Path(site.given), Path(site.path))

    # The rule.

    def before_reading(self) -> None:
        last, state, mirror = self._last, self._state, self._mirror
        self._require_own_folders()
        if state and (site := self._unmounted(state)):
            other = "give a --state-dir on another disk to catch up from the mirror"
            raise self._missing(site, state, other if last.mirror else "")
        if (site := last.mirror) is None:
            return
        is_at_home = state is not None and state.shows(last.state)
        is_untouched = state is None or (state.is_original and not was_restored(state))
        if last.is_mirror_default and (is_untouched or not is_at_home):
            return  # if there is then nothing to resume, it is asked for
        if mirror and mirror.shows(site) and self._unmounted(mirror):
            raise self._missing(site, mirror)
        if not (last.is_idle and site.is_mounted() and (site.was_scratch() or not is_at_home)):
            self._require_found(site)

    def before_resuming(self, jobs: Collection[int], lacking: Collection[str]) -> None:
        """The state has these detached jobs, but lacks the results with those names."""
        if (site := self._last.mirror) is not None:
            self._require_nothing_more(site, jobs, lacking)

    def before_starting_afresh(self) -> None:
        last, state, mirror = self._last, self._state, self._mirror
        for site in filter(None, (last.state, last.mirror)):
            if not last.is_idle:
                self._require_found(site)
            self._require_nothing_more(site, (), ())
        if state is None:
            return
        for look in filter(None, (state, mirror or self._storage)):
            if self._is_register_lost and not (look.identity or self._is_private(look.path)):
                raise self._missing(look.site(), look)
        is_stranger = mirror and mirror.identity != (last.mirror and last.mirror.identity)
        is_wanted = state.has_state and str(state.given) not in last.given_up
        if mirror and mirror.has_state and is_stranger and is_wanted:
            raise StateError(
                f"neither the state in {state.given} nor the mirror in {mirror.path}, which the "
                "last start did not have, is current, and each may have jobs that the other "
                "lacks. Move that mirror away to go on with the state, or start afresh after "
                f"`tidegraph give-up {state.given}`"
            )

    def storage_problem(self) -> str:
        """Results that were saved on a bare mount point would be covered by the mount."""
        assert self._storage is not None
        site = self._unmounted(self._storage)
        return str(self._missing(site, self._storage)) if site else self._storage.error

    def used_storage(self) -> set[Path]:
        """This start's, if an earlier one had it too."""
        paths = {Path(site.path) for site in self._last.sites}
        return paths & {self._storage.path} if self._storage else set()

    def before_dropping_steps(self) -> None:
        """The mirror had steps that the state lacks, though the state has since gone on."""
        if (mirror := self._mirror) and str(mirror.given) not in self._last.given_up:
            raise StateError(
                f"the state was rolled back, and went on while its mirror in {mirror.path} was "
                "away, so each may have jobs that the other lacks. Copy that storage if you want "
                f"its results, and go on with the state after `tidegraph give-up {mirror.given}`"
            )

    def given_up_roots(self) -> set[Path]:
        return {Path(site.path) for site in self._last.sites if site.given in self._last.given_up}

    def is_storage_given_up(self) -> bool:
        return self._storage is not None and str(self._storage.given) in self._last.given_up

    def _require_own_folders(self) -> None:
        """A copy would take over whatever it shared with its original."""
        looks = filter(None, (self._state, self._mirror, self._storage))
        shared = {str(look.given) for look in looks if str(look.path) in self.originals}
        bucket, original = self._config.checkpoint_bucket, self._found.original
        is_unknown = self._found.is_copy and self._last.bucket is None
        if bucket and (is_unknown or bucket.rstrip("/") in self.originals):
            shared.add(bucket)
        if shared:
            raise StateError(
                f"this is a copy of the cluster in {original}, which may still need "
                f"{' and '.join(sorted(shared))}. Give this one copies of its own. If it is to "
                f"replace that cluster, run `tidegraph give-up {original}`"
            )

    def _require_found(self, site: Site) -> None:
        if (look := self._left_out.get(site.path)) is None:
            return
        is_emptied = self._is_private(look.path) and not look.error
        if self._unmounted(look) or not (look.shows(site) or is_emptied):
            raise self._missing(site, look)

    def _require_nothing_more(
        self, site: Site, jobs: Collection[int], lacking: Collection[str]
    ) -> None:
        look = self._left_out.get(site.path)
        for copy in look.path.glob("epoch-*") if look and look.shows(site) else ():
            has_results = any((copy / name).exists() for name in lacking)
            if has_results or holds_jobs(copy, About.of(self._cluster), jobs):
                raise StateError(
                    f"the state was last in {site.given}, and starting without it would lose its "
                    "detached jobs or their results. Give that folder as before, or run "
                    f"`tidegraph give-up {site.given}`"
                )

    def _unmounted(self, look: Look) -> Site | None:
        """The folder whose bare mount point this path leads to, if it does."""
        sites, mount = self._last.sites, Path(look.site().mount)
        same = (x for x in sites if str(look.path) == x.path or str(look.given) == x.given)
        beside = (x for x in sites if look.path.is_relative_to(x.mount))
        site = next(same, None) or next((x for x in beside if mount in Path(x.mount).parents), None)
        if site is None or site.is_mounted() or site.given in self._last.given_up:
            return None
        # A backup may have put a copy there. The very folder is only reached by other mounts.
        is_there = any(map(look.shows, sites)) and (look.is_original or str(mount) == site.mount)
        return None if is_there else site

    def _is_private(self, path: Path) -> bool:
        return path.is_relative_to(self._private)

    @staticmethod
    def _missing(site: Site, look: Look, other_way: str = "") -> StateError:
        if look.error:
            why = f"cannot be read ({look.error}). Mend that"
        elif not site.is_mounted():
            why = f"was on {site.mount}, which is not mounted. Mount that"
        else:
            why = "is missing, emptied or an old copy. Bring it back"
        return StateError(
            f"{site.given} may have jobs that no other folder has, but {why} and start again"
            f"{other_way and ', or '}{other_way}. If it is gone for good, run "
            f"`tidegraph give-up {site.given}`"
        )

    # This start's folders.

    def mirror(self, is_storage_made: bool = False) -> NoMirror:
        """There is no default one until the cluster has its folder on checkpoint storage."""
        if (look := self._mirror) is None:
            return NoMirror()
        site = self._unmounted(look) or look.site()
        if self._config.state_mirror is not None:
            self._mirror_site = site
            return Mirror(look.path, self._cluster, site)
        if is_storage_made or look.identity or look.has_state:
            self._mirror_site = site
            return StorageMirror(Mirror(look.path, self._cluster, site, makes_parent=False))
        return NoMirror()

    async def record(self, has_storage: bool) -> None:
        """The folders first, so that the register never asks for more than they have."""
        last, epoch = self._last, self._cluster.epoch
        state = self._state.site() if self._state else None
        storage = self._storage.site() if self._storage and has_storage else None
        sites = [site for site in (state, self._mirror_site, storage) if site]
        for site in filter(Site.is_mounted, sites):
            stamping = DaemonPool(1, "state-stamp").run(partial(stamp, site, epoch))
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stamping, _STAMP_SECONDS)
        names = {name for site in sites for name in (site.given, site.path)}
        sites += [x for x in last.sites if names.isdisjoint((x.given, x.path))]
        is_default = self._config.state_mirror is None
        now = Register(state, self._mirror_site, is_default, sites[:_MOST_SITES])
        now.home, now.birth = str(self._found.home), self._found.birth
        now.original, now.originals = self._found.original, sorted(self.originals)
        now.bucket = self._config.checkpoint_bucket.rstrip("/")
        with contextlib.suppress(OSError):  # the mirror may be standing in for this very disk
            if now != last:
                now.write(self._config.cluster_file)


async def _look_at(given: Path, part: Path) -> Look:
    return await look_at(Path(os.path.abspath(given)), part.absolute())

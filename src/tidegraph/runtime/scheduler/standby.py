"""Wait until the scheduler that has a state folder has ended, frozen or been cut off."""

import asyncio
import logging
import time
from pathlib import Path
from typing import Final

from tidegraph.net.auth.clusterfile import ClusterFile, make_private_folder
from tidegraph.net.connections import identify
from tidegraph.runtime.scheduler.state.folder import PULSE_SECONDS, StateFolder
from tidegraph.runtime.scheduler.state.hearing import SecondOpinion

logger = logging.getLogger(__name__)

_UNLOCKED_SECONDS: Final = 4 * PULSE_SECONDS  # of silence, before even a free lock is believed
_ANSWER_SECONDS: Final = 2.0


async def is_answering(cluster: ClusterFile) -> bool:
    try:
        await identify(cluster.address, cluster.scheduler_ticket(), timeout=_ANSWER_SECONDS)
    except OSError:
        return False
    return True


async def await_turn(folder: StateFolder, cluster_file: Path, lease: float) -> None:
    """Return with the lock. To take over too soon would be a waste, but it would be safe.

    Only the claim that was seen to be silent may be taken, and not another standby's since.
    """
    logger.info("standing by for the scheduler of %s", folder.root)
    pulse, quiet, opinion = folder.pulse(), 0.0, SecondOpinion(cluster_file, lease)
    while True:
        began = time.monotonic()
        await asyncio.sleep(PULSE_SECONDS)
        make_private_folder(cluster_file)  # the state may have gone with it
        before, pulse, claim = pulse, folder.pulse(), folder.expect_claim()
        # A stall of our own counts for little.
        quiet = quiet + min(time.monotonic() - began, 2 * PULSE_SECONDS) if pulse == before else 0.0
        is_cut_off = not quiet and await opinion.finds_cut_off(claim, pulse)
        if is_cut_off and folder.expect_claim() == claim:
            logger.warning("taking over from a scheduler that most workers cannot reach")
            folder.break_lock()
            if folder.try_lock():
                return
        if quiet < _UNLOCKED_SECONDS or not (folder.try_lock() or quiet >= lease):
            continue
        if cluster_file.exists() and await is_answering(ClusterFile.read(cluster_file)):
            quiet = 0.0
        elif folder.expect_claim() == claim and folder.pulse() == pulse:
            if not folder.try_lock():
                logger.warning(
                    "taking over from a scheduler that has been silent for %.0f s", quiet
                )
                folder.break_lock()
            if folder.try_lock():
                return
        folder.unlock()

"""Get workers from a batch system, as many as are asked for or as the queue calls for."""

from tidegraph.client.fleet import BatchError, Queued
from tidegraph.deploy.batch import BatchJob
from tidegraph.deploy.clusters import BatchCluster, PBSCluster, SLURMCluster
from tidegraph.deploy.pbs import PBSJob
from tidegraph.deploy.slurm import SlurmError, SlurmJob
from tidegraph.deploy.workers import SlurmWorkers

__all__ = [
    "BatchCluster",
    "BatchError",
    "BatchJob",
    "PBSCluster",
    "PBSJob",
    "Queued",
    "SLURMCluster",
    "SlurmError",
    "SlurmJob",
    "SlurmWorkers",
]

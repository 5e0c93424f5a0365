"""Get workers from a batch system, as many as the queue calls for."""

from tidegraph.deploy.fleet import SlurmWorkers
from tidegraph.deploy.slurm import SlurmError, SlurmJob

__all__ = ["SlurmError", "SlurmJob", "SlurmWorkers"]

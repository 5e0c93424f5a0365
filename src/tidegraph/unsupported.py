"""What Dask distributed has and Tidegraph does not, each with what to use instead."""

import sys
from typing import Final

_BY_ADVICE: Final = {
    "A task that is run again could not take it back. Pass one task's future to the next, "
    "or limit how many run at once with resources=": "Lock MultiLock Semaphore Condition",
    "Pass futures as arguments, and use as_completed in the client": "Event Queue Variable Pub Sub",
    "A worker's state would die with it. Have each call return the new state, and pass its "
    "future to the next": "Actor ActorFuture BaseActorFuture",
    "A task cannot use its own cluster. Have it return what is to be done next, and submit "
    "that from as_completed": "worker_client secede rejoin",
    "Use tidegraph.current_task()": "get_worker",
    "Workers come and go, and run each client's tasks in processes of its own. Do it in the "
    "task, or in a module that the task imports": "run run_on_scheduler register_plugin "
    "register_worker_plugin register_worker_callbacks WorkerPlugin SchedulerPlugin PipInstall "
    "NannyPlugin CondaInstall InstallPlugin Environ UploadFile register_scheduler_plugin "
    "unregister_worker_plugin unregister_scheduler_plugin",
    "Use Client(..., modules=[...])": "upload_file UploadDirectory",
    "Use publish_dataset, get_dataset, list_datasets and unpublish_dataset": "datasets",
    "Close this client and open another, whose tasks run in fresh processes": "restart "
    "restart_workers",
    "The scheduler moves and copies values by itself, so leave this out": "rebalance replicate amm",
    "Use client.status()": "scheduler_info who_has has_what processing nbytes call_stack scheduler",
    "Use job.report(), or the page at client.dashboard_link": "get_task_stream "
    "profile get_worker_logs get_scheduler_logs",
    "Use type(future.result()), or submit(type, future)": "type",
    "Use `tidegraph drain`": "retire_workers",
    "A Client compares versions by itself, and warns of any difference": "get_versions",
    "Use TaskError, which a task that crashes its process raises. A lost machine is no error": (
        "KilledWorker"
    ),
    "Import it from tidegraph.deploy": "SLURMCluster PBSCluster",
    "Use `tidegraph scheduler` and `tidegraph worker`, or a cluster's adapt": (
        "Scheduler Worker Nanny SSHCluster SpecCluster Adaptive"
    ),
}

TRAINING: Final = (
    "Tidegraph has no distributed XGBoost or LightGBM, whose workers must all stay alive. Train in "
    'one task under dask.annotate(cores=...), and search with joblib\'s backend "tidegraph"'
)

_ADVICE: Final = {name: advice for advice, names in _BY_ADVICE.items() for name in names.split()}


def refusal(name: str) -> str | None:
    """A sentence, if this is one of those names."""
    return f"Tidegraph has no {name}. {_ADVICE[name]}." if name in _ADVICE else None


def off_linux() -> str | None:
    """A sentence, if no cluster can run on this system."""
    if sys.platform == "linux":
        return None
    return (
        "Tidegraph's scheduler and workers need Linux. On this system only a client works: "
        'give it the file of a cluster that runs elsewhere, as Client("cluster.json")'
    )


def missing(owner: object, name: str) -> AttributeError:
    usual = f"{type(owner).__name__!r} object has no attribute {name!r}"
    return AttributeError(refusal(name) or usual, name=name, obj=owner)

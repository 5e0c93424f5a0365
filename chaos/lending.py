"""One user lends a dataset to another, and leaves."""

import contextlib
import getpass
import time
from pathlib import Path
from typing import Any

from tidegraph import Client, GraphLost

_LENDER = "lender"


def _lender_beside(client: Client) -> contextlib.closing[Client]:
    file, modules = client._connection.cluster_file, [Path(__file__).parent]
    lender = Client(file, modules=modules, progress=False, default=False, user=_LENDER)
    return contextlib.closing(lender)


def borrow(client: Client, name: str, value: Any, absence: float) -> Any:
    with _lender_beside(client) as lender:
        lender.publish_dataset(value, name=name, readers=getpass.getuser())
    time.sleep(absence)
    try:
        return client.get_dataset(name, owner=_LENDER)
    except KeyError as error:  # which only a lost state excuses
        raise GraphLost(str(error)) from error


def give_back(client: Client, name: str) -> None:
    with _lender_beside(client) as lender:
        try:
            lender.unpublish_dataset(name)
        except KeyError as error:
            raise GraphLost(str(error)) from error

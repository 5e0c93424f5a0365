"""A container converts an item again if that has a generated hook, and more than its fields.

No fault is needed. With ``--control`` the item has only its fields.
"""

from kit import CONTROL, main_with_exit_hooks

import attrs

from tidegraph import Client


class Base:
    pass


@attrs.define
class Gauge(Base):
    height: int


class Doubling(dict):
    def __setitem__(self, name, item):
        super().__setitem__(name, Gauge(2 * item.height))


def check():
    gauges = Doubling()
    gauges["oslo"] = Gauge(1)
    if not CONTROL:
        gauges["oslo"].note = "new"
    with Client(n_workers=1, progress=False) as client:
        got = client.submit(lambda x: x["oslo"].height, gauges).result()
    return [] if got == 2 else [f"{got}, and not 2"]


if __name__ == "__main__":
    main_with_exit_hooks(check)

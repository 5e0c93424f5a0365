"""Receiving an object of a class that a task made resets that class's attributes in the client.

With --control the class is the script's.
"""

from kit import CONTROL, main_with_exit_hooks

from tidegraph import Client


class Own:
    threshold = 0


def load():
    class Model:
        threshold = 0

    return Own() if CONTROL else Model()


def check():
    with Client(n_workers=1, dashboard_address=None) as client:
        future = client.submit(load)
        model = future.result()
        type(model).threshold = 5
        client.submit(lambda model: [model], future).result()
        if model.threshold != 5:
            return [f"the client's own object has threshold {model.threshold}, which it had set to 5"]


if __name__ == "__main__":
    main_with_exit_hooks(check)

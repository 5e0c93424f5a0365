"""With a registry of the script's own, a module's constant quantity stops mixing with the tasks'.

Needs pint. With --control the application registry is left as it is.
"""

import sys
import tempfile

from kit import CONTROL, main_with_exit_hooks

import dask

from tidegraph import Client, TaskError

SOURCE = """
import pint

G = pint.Quantity(9.81, "m/s**2")

def weight(mass):
    return (mass * G).to("N").magnitude
"""


def check():
    import pint

    if not CONTROL:
        pint.set_application_registry(pint.UnitRegistry(autoconvert_offset_to_baseunit=True))
    problems = []
    with tempfile.TemporaryDirectory() as folder, Client(n_workers=1, dashboard_address=None):
        with open(f"{folder}/physics.py", "w") as file:
            file.write(SOURCE)
        sys.path.insert(0, folder)
        import physics

        for number in range(1, 5):
            graph = dask.delayed(physics.weight)(pint.Quantity(number, "kg"))
            serial = graph.compute(scheduler="sync")
            try:
                assert graph.compute() == serial
            except (TaskError, ValueError) as error:
                problems.append(f"graph {number}: {str(error)[:170]}")
            with dask.config.set({"array.chunk-size": "64MiB"}):
                dask.delayed(abs)(number).compute()
    return problems


if __name__ == "__main__":
    main_with_exit_hooks(check)

"""``python -m tidegraph`` is the ``tidegraph`` command."""

from tidegraph.cli import main

if __name__ == "__main__":
    main()

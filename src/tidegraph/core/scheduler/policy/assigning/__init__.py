"""Handing blocks of tasks to workers, by ``sharing`` and ``placement``, and taking them back."""

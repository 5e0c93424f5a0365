"""Recipes, which say how to run each task, and the interpreter that runs them in an executor."""

"""Refuse an operation whose hooks do not act in the installed release of a library.

A release may keep a function that we wrap and no longer call it, so that only running the library
can tell. ``registry`` says what every hook is for, ``drills`` has the small operations that show
whether hooks are reached, and ``checks`` runs those when a program first needs them.
"""

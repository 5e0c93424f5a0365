"""What tasks take from the script besides the graph: modules' places, settings and variables.

The client captures these, and an executor applies them.
"""

"""The two state machines: stimuli in, instructions out, and nothing else.

No sockets, files, threads, clocks or randomness, and no iteration over a set whose order could
differ after a snapshot is restored. The processes, the simulator and the replayer share this code.
"""

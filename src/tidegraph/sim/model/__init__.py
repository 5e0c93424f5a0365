"""What a simulated cluster is made of: time, graphs, processes, disks and the network."""

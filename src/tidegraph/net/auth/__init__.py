"""Who may connect: credentials, certificates, the cluster file, and the handshake."""

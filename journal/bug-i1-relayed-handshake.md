# I1: a stranger on loopback relayed a handshake

**Found by:** An independent tester.

**How it showed.** A process with no cluster file bound a port that the cluster had left, passed a caller's handshake on to a living port, and kept the connection.

**Cause.** The proof said nothing of the connection, and loopback has no TLS by default.

**Fix.** On loopback without TLS the dialer's proof covers both sockets' addresses, which no second connection can share. A proxy that an operator chose still works: half of the proof covers the address that was dialed, which a listener accepts if it advertises that proxy, and a cluster file whose address differs from its `home` is bound to no route. TLS everywhere would have done too, but cost 12% to 38% on one machine.

**Test.** `test_whoever_takes_a_port_cannot_relay_its_callers_to_another`.

**Cost.** A change of protocol, and a new field in cluster files. Copies of older files are not protected. A tunnel to the same port needs `--tls`, as the documents already advised.

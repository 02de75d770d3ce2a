# A connection on the ports of a half-closed one goes unread
What this leaves open is taken up by [following TCP by its numbers](../tcp-by-its-numbers.md).

- **Found by** the check of clients. A tap missed one FIN, and 30 FTP guesses on the same ports, with lower sequence numbers, named nobody. 0.4.0 has it.
- **Cause.** Only a RST or both FINs let a handshake replace a flow, so the new bytes pass for old ones.
- **Tried first.** A SYN from a side that has finished started a new flow. A client could then hide a login behind a forged FIN and SYN, which `a_syn_that_the_flow_ignores_…` caught.
- **Tried and undone** (f234f904). After either FIN, the server's second SYN-ACK started a new flow. Its check found that a mirror which doubles frames then hid all short connections, and that a client can make the server repeat its SYN-ACK.
  `logins/doubled-syn-ack-*` and `logins/forged-fin-before-*` guard that now. With a RST in the FIN's place, the second of them fails on 0.4.0 too, and is open.
- **What is left to try.** Only a SYN-ACK with another number should start a flow. A flow's life sees no numbers, and a flow with no session keeps none.
- **Test.** `logins/reused-ports-*`, which is expected to fail.

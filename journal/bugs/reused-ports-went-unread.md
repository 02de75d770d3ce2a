# A connection on the ports of a half-closed one went unread
- **Found by** the check of clients. A tap missed one FIN, and 30 FTP guesses on the same ports, with lower sequence numbers, named nobody. 0.4.0 has it.
- **Cause.** Only a RST or both FINs let a handshake replace a flow, so the new bytes passed for old ones.
- **Fix.** After either FIN, a SYN-ACK from a server that has spoken before starts a new flow. The tests' model of flows has the same rule.
- **Tried first.** A SYN from a side that has finished. A client could then hide a login behind a forged FIN and SYN, which `a_syn_that_the_flow_ignores_…` caught.
- **Not covered.** A tap that sees only the client, and an earlier connection that showed no FIN at all. Telling those from a forged SYN needs the sequence numbers, which a flow's life does not see.
- **Test.** `field/reused-ports-*` and `after_one_fin_only_the_servers_…`. Its argument `silent` shows what is left.

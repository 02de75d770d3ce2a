# A handshake in a tunnel with direct replies put a bystander on the block list
**Found by** the check of clients and connectors. One host sent a bystander's SYN and ACK in VXLAN, and its own FTP refusals in no tunnel.

**Cause.** A client's route is noted from its data. With none, it passed for direct.

**Fix.** A client that has sent no data is not proved. Its verdicts still count. To note each SYN's tunnel would have cost a connection for each SYN of a flood.

**Cost.** If taps lose all of a guesser's data, its alert is `spoofable`.

**Test.** `refusals_prove_no_client_that_has_sent_no_data`.

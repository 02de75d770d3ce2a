# An ignored SYN before the real one hides a connection
What this leaves open is taken up by [following TCP by its numbers](../tcp-by-its-numbers.md).

- **Found by** the check of rules, with real Linux ends. A SYN with a wrong checksum and a higher number came first, and 30 FTP guesses named nobody. 0.4.0 has it.
- **Cause.** The first SYN fixes where a stream starts, and any SYN-ACK confirms it. The real bytes then pass for old ones. A server that answers a repeated SYN with another number hides its own bytes so.
- **Tried.** SYNs that disagree made a session, and the first SYN-ACK's acknowledgement chose the start. That mended `seine detect` but not the cluster, since a batch holds no acknowledgement for a segment without data. It was undone, so that the two agree.
- **What may work.** Ship that number, which changes the journal's format. Or mark a start as disputed, and let the first data choose, which changes the saved flows.
- **Test.** `logins/forged-syn-before-*`, and `verdicts/one-byte-beyond-* synack` for the server.

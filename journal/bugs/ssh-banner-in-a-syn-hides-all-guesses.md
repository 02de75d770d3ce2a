# A banner in the SYN hid all SSH guesses
**Found by** a check of TCP Fast Open: 60 refused passwords raised no alert.

**Cause.** When the client sent its dropped data again, readers were told of a gap, and SSH never resumes after one. Junk in the SYN ended other readers for good too.

**Fix.** A connection keeps a spare conversation that gets only the server's bytes, until it shows whether the server took the SYN's. If the client starts again, the spare takes over.

**Test.** `every_protocol_is_read_behind_data_that_the_server_dropped`.

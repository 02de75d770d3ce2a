# After a repeated handshake, a second tap doubled each login
**Found by** a check with two taps and a lost SYN-ACK: 3 refusals counted as 6.

**Cause.** A connection's age ran from its first SYN. So the slower tap's copy of the repeat, a second later, passed for the next connection.

**Fix.** Until the server sends data, each repeat of the handshake starts that age anew.

**Test.** `a_repeated_handshake_doubles_no_login`.

# A forged RST and SYN in mid-session

## The problem

A RST closes a flow, and a SYN on a closed flow starts a new one. A guesser who sends both, with numbers
that the server ignores, chooses where Seine thinks the client's stream starts. Placed ahead of the real
data, that start makes all of it look like retransmissions, for as long as the connection lasts.

## Options

These were weighed on example traces. None has a cost in speed worth measuring.

| Option | Verdict |
|---|---|
| Check a RST's sequence number | Needs numbers for flows that have no reader, and changes when flows close |
| Keep the old streams across the new SYN | Breaks every honest reuse of a port |
| Treat data behind the start as beyond a 4 GB hole | A stray retransmission from an earlier connection would take over an honest stream 5 s later |
| Start at the first data whenever it lies before the SYN | The same stray segment would do so at once |
| **The same, only while no handshake confirms the SYN** | Chosen |

A real server answers a real SYN with a SYN-ACK, and a forged one with a plain ACK at most. If the
SYN-ACK does come after the stream has moved, the stream goes back to its SYN.

## What is left

A forged start behind the real data makes an ordinary hole, and the logins of its 5 s are lost. Reading
at once would save them, but would also misread honest reordering after a missed SYN-ACK, so the
rule for holes stands. `tests/flows/faults.rs` fixes the result for seven distances on both sides.

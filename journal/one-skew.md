# One skew and one wait
**Problem.** Flows had three bounds for one quantity, the disagreement between taps: 100 ms for a late handshake, 250 ms for copies, and 1 s for a connection's twin. The wait for a handshake also left out
HTTP, LDAP, Redis, SIP and SMB, segments that showed no protocol, and lone closes. Seven tests of known issues lay in the gaps between these: logins were lost or doubled, and a TLS name counted twice.

| Option | Verdict |
|---|---|
| A stage below TCP that drops copies and sorts all packets | On paper: the second copy may be the uncut one, and a firewall's has other numbers. It would date every event late. |
| A setting for the skew | Not built. The rules' windows are constants, and could not follow it. |
| **One constant of 250 ms, and a wait with no exception** | Built. |

That wait [had been tried](bugs/segments-that-overtake-their-handshake.md), and named two honest hosts. Both causes lay in the rules, which skewed taps disorder anyway, so those changed first.
It also needed thinning that has no memory: every source now ships the same of a segment, so any can be held.

## The rules
- A login keeps for one skew what it has not taken back, up to three typos and three forms of its name. **Wrong guess:** that any refusal may use this. `nothing_excuses_guesses_on_one_account` then got one guess free, and
  an outage's refusals no longer excused strangers. So it must be another connection's, and not `repeated`.
- A verdict's copy from beyond a NAT is known for two skews: one for its tap, and one for its wait.

## The wait
It begins before any reader is chosen, in a blank connection that takes its roles from the handshake, and is dropped again if none comes.
`a_route_may_move_…` now runs every dialogue at every frame, with lags of up to 240 ms. It had left out seven ports, four programs and the last two frames, and stopped at 99 ms.

| Change | Cases that still differed |
|---|---|
| The wait alone | 10, all at a lag of 3.5 ms. The handshake had come there, and a later segment overtook the first data. |
| An early segment behind its direction's start is held, whatever it shows | Those of MySQL and RDP went, 8. |
| A close that came first bears out [zeros](padding.md) | Those of VNC went, 2. |

The two were measured together, and are told apart by their protocols. The lone close is held only in a flow with no handshake, so that a scan's resets need no connection.

## Cuts
A stream could stop at a cut, beside the queue that held cut segments. Now only the queue does. **Wrong guess:** that this alone would end the lost pattern. A reply that no dialogue read was not held, and released the cut that it acknowledged.
It now waits behind any cut. A longer copy that is over one skew late is no longer read. Before, a client's was until the next reply.

## A firewall's copy
With some of the client's bytes missed, no sum can tell a copy from the next connection. Such a connection takes a handshake within its first skew for a copy, which then fills the hole.
To ask for another source was considered, but a merged capture has one. A guesser gains nothing: by sending out of order it could already make its next connection pass for a copy.

## An acknowledgement of 0
The ACK flag is believed, and the reader of the first journals says that they kept no header. Two fixtures acknowledged nothing, and were mended.
Plain options took an answered flow to 326 bytes, over its test's 300. Flags beside the numbers and a packed window gave that back.

## A copied handshake on a closed flow
A copy opened the flow again. A tap that sees one direction has no copy of the whole close, so the flow stayed open for 300 s and swallowed the next SYN. It now stays closed, and a real connection in the copy's place outlasts it.
**Wrong guess:** that the same 250 ms would cover the SYN-ACK's copy. That comes a round trip later, and started a second flow in every dialogue at a lag of 249 ms. It now counts from the close.

## Cost
A flow with no SYN gives its first events 250 ms late, where it was 100 ms or none. Each such flow with a body holds a connection and its segments for that long, also if nothing will read them, and so does a lone FIN.
On a tap that cuts all frames, a pattern or a TLS name is found 250 ms later. Neither CPU nor a flood's memory was measured.

# A route that moved to another clock let in a refused user
**Found by** the check of the clients, as a lead in SMTP with a tap 20 ms behind. Moving the route before each packet of four protocols repeated it in SMTP, POP3 and HTTP.

| Cause | Fix |
|---|---|
| A reply overtook the SYN-ACK, and its stream began there. The earlier replies passed for old ones. | The first SYN moves a stream back if none of it has been read. |
| Off its ports, a reply overtook the greeting. No reader was there yet, so it did not wait for its command. | A segment that a dialogue's probe knows waits, also before its direction's start. |
| Nothing waits for a client that no reader follows, since a tap need not ship it. So a command came after its reply, and took the next. | A command is dropped if a reply that came before it has acknowledged it. |

**Cost.** The saved flows of version 5 hold one more number for each session. In the third case the logins within the skew are lost.

**Left.** Packets that overtake the client's SYN count as missed, since that starts a new flow.

**Test.** `a_route_that_moves_to_another_clock_lets_in_nobody_who_was_refused`.

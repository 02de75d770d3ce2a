# A proxy's hang-up confirmed alerts that nobody got

**Found by** the check of readers and connectors.

**How it showed.** With rsyslog down behind HAProxy, all alerts of that time were lost with no warning.

**Cause.** Any orderly close counted as a confirmation. A proxy with no server also reads the bytes, and closes in good order.

**Fix.** Only a close that answers the forwarder's own end confirms. Each connection lasts 10 s, with `--once` too.

| The peer | Then |
|---|---|
| Closes first | Nothing is confirmed. The repeat is kept busy, a byte at a time, in case the peer only drops idle connections. |
| Closes within 250 ms of the end | It has read the end, and so all before it. A reset counts so from the second time in a row. |
| Closes later | It is a slow reader, or a proxy's timer. The repeat is held open for longer than that connection lived, which a timer would not allow. A peer that was seen to take the last bytes slowly needs no repeat. Either way, an empty connection must then be answered. |

**What does not work.** Ending the next connection sooner would suit a receiver that hangs up by itself, but a proxy that aborts when its client closes would then confirm. Three pairs send the same packets, so no sender can do better:

- A receiver that always hangs up within 10 s, and a proxy with no server. Both get repeats.
- One that reads all and never closes, and one that is frozen. Both get repeats.
- One that stores what it reads, and one that reads to the end and drops it, as a proxy does whose server dies after the end and is back at once. Both are believed.

**Test.** `syslog::tests`, and `receivers::a_proxy_confirms_nothing_until_rsyslog_is_behind_it` with the real programs.

# Syslog confirms only by a prompt close

**The problem.** Syslog has no acknowledgement, so the forwarder took a close for one. It also believed a *late* close if the peer had been late twice, answered four empty connections
and closed sooner after a single alert. Each of those probes had been added for one way in which a proxy had lost confirmed alerts, and three more ways were known. A peer that was never
believed got nothing beyond the 64 MiB that the forwarder holds.

| Option | Result |
|---|---|
| A further probe | Not built. A proxy's timer and a slow close give the same packets, so each probe only moves the edge. |
| Call syslog best effort, and confirm on sending | Not built. It loses alerts at every restart of a plain rsyslog, which the close does catch. |
| **Only a prompt close confirms** | Chosen. `was_busy`, `was_served_late`, `can_be_prompt` and the four probes are gone. |

Two things had leaned on late closes, and needed another answer:
- **A slow reader** closes late because it is still reading. The connection now stays open for the time that its last close took, and a quarter more, before it ends. The close is then prompt.
- **A peer that never confirms.** When the room is full, the outbox lets go of what it has sent, and sends on. No place is saved from then on. The first confirmation sends the relay back to its saved place, so
  at least once still holds, with bounded memory. To keep the unconfirmed alerts on disk was not needed: the log has them.

One empty connection is still opened after a hang-up. It only chooses the size of the next batch, and confirms nothing.

**The cost.** A server that always takes over 0.25 s to close was believed after two repeats, and now never is. It gets repeats on ever longer connections, with a warning.

## HTTP
A body under a 200 was a failure only by the names `error`, `errors` and `failed`, so Quickwit's `num_rejected_docs` passed. One more name would have mended one product.
Now any count above zero whose name tells of a loss is a failure, which covers OTLP's `rejectedLogRecords` too. Only numbers and lists count there, since texts such as `"error_message":"success"` are common.
A wrong guess now repeats alerts and says why, where it used to lose them in silence.

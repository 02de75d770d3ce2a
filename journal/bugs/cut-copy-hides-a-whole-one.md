The stream that stops at a cut was replaced by [one skew and one wait](../one-skew.md).

# A cut copy of a segment hid the whole one
**Found by** the check of clients and connectors, on a real cluster.

**It showed** with a full tap that gave 40 TLS names and a guesser. Beside a second tap that saw the clients' frames a moment sooner, cut to 128 bytes or as a split tunnel's first fragments, it gave at most one name.

**Cause.** Cut bytes were a gap at once, so the whole copy passed for a retransmission.

**Fix.** The client's stream reads what was captured, and stops at the cut. A longer copy fills it. The server's next data or a close turns it into a gap, so no verdict waits, and the directions keep their order. The saved form is the same.

**Not built.** To take a cut for a hole would make every reply on a slicing tap wait for 1 s. To hold the whole segment would delay its captured bytes.

**What failed.** At first a cut waited only while no segment at all was held. Seed 1536 of the flows' model showed that a client's own held junk then turned the wait off.
The check of the fix then found a cluster with 40 names where `detect` had none. A tap that gives only headers does not ship a hello's second segment, so only the reference made a gap of it at the reply.
To count only replies that are surely shipped did not help. A reply now ends the wait only where order matters. That check also saw one Redis login off its port, and one `spoofable`, differ in 16,000 connections beside such a tap. Those are not traced.

**Cost.** On a slicing tap, the client's next segments wait for the reply, or 1 s.

**Tests.** `a_later_copy_gives_what_was_cut_off_…`, and `flows_agree_with_the_model_…`, whose model has the new rule.

## A copy after the reply, and a server's
**Cause.** No verdict waited for a cut.

**Fix.** In a dialogue a cut segment is held for the 250 ms by which taps may differ. To the other direction it is a hole meanwhile, so the order is kept.

**Cost.** On a slicing tap such a login's event comes up to 250 ms later, and its segments take memory for that long.

**Tests.** `either_tap_may_cut_frames`, in which 174 cases differed, and `a_whole_copy_after_the_reply_is_read`.

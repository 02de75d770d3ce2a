# `flow_ended` named another `flow` in each record
**Found by** the check of the core of 0.7.0.

**How it showed.** A rule that sums a connection's bytes never got past one record, and one that joins the end to a login found no user.

**Cause.** The serial was the millisecond of the record's start.

**Fix.** A flow keeps that of its first packet. Its text became one word to make room, so it still takes two cache lines.

**Cost.** One more allocation for each flow with a name.

**Tests.** `history/flow-ended-names-another-flow-in-each-record.py` and `all_records_of_a_connection_have_its_serial_…`.

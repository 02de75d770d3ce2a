# A hunt counted answered flows as unanswered, and many as one
**Found by** the check of the flow history of 0.7.0. The console also showed one connection of 30 minutes as six flows.

**Cause.** A hunt counted only records that begin a flow, though a flow's first record may lie before the span or have another name. The host's page counted every record.

**Fix.** Both count flows: a continued record joins the one before it with the same ends, and otherwise counts itself. A hunt holds a flow's records until no later file can have another.

**Cost.** A hunt holds up to two million open flows. Beyond that one that goes on counts again.

**Test.** `history/hunt-calls-answered-flows-unanswered.py`, `a_flow_counts_once_…`, and the browser's `customers.test.mjs`.

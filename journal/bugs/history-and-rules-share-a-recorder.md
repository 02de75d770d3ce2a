# The history changed the alerts of a new rule, and lost open flows beside one
**Found by** the check of records under load and faults of 0.7.0.

**How it showed.** With the history on, a new rule on `flow_ended` missed all 40 alerts of the reference, and raised 40 others. A history that ended beside such a rule never stored its open flows.

**Cause.** One recorder served both, and began and ended with whichever came first and went last.

**Fix.** Each gets the packets from its own start on. If they began at different times, each has a recorder, and both are in the checkpoint. A history that ends gets a copy of the open flows.

The other way was to end all open records when the rule starts, and share a new recorder. That costs no CPU, but the rest of each flow would lose its name, and could turn its roles round.

**Cost.** While both run and began apart, flows are counted twice over, in CPU and memory.

**Tests.** `history/history-changes-the-alerts-of-a-new-rule.py` and `history/history-that-ends-beside-a-rule-drops-open-flows.py`.

# K16: control kept a writer that could not reach its journal
**Found by** the check of the record. With six keepers, the writer was cut from its journal's three. A healthy standby stood by, and all alerts waited for as long as the cut.

**Cause.** A writer was fit as long as control heard it.

**Fix.** Where a source has several ingresses, each asks its journal a question twice a second, and reports how that goes. One that has waited 2 s is unfit, provided that another has
been answered for as long. So the journal's own election moves no tap. Judging only the writer's appends would not do: once relieved, it would look fit and take the tap back.

**Cost.** Two empty calls a second for each such ingress.

**Tests.** `a_journal_that_has_just_returned_is_not_yet_steady`, and `record/writer-cut-from-its-journal-keeps-the-tap.py`. The simulator's cuts did part a tap from its journal, but only in storms, where no delay is judged.

# Marks went by rules that an incident does not show
**Found by** a check of clients, also as `silenced-rule-reopens-*` and `handled-incident-of-a-packet-rule-*`.

**How it showed.** A guesser whose scans were silenced stayed handled at eleven times its attempts. A silenced alert brought an incident back. One of a rule on `packet` never came back.

**Cause.** The mark was one sum over all rules, and was compared only when a tally came.

**Fix.** Each rule's part keeps its attempts at the mark, and whether it has got worse. Whether the incident has returned is worked out when it is listed, from the parts that it shows.

**Tests.** `attempts_and_marks_are_those_of_a_model_that_sees_only_what_is_not_silenced`.

# K34: patterns missed datagrams
**Found by** the check of the rules. A pattern for port 1900 missed senders from port 53 once any other rule named 53. And `\badmin\b` missed a word that ended the datagram.

**Cause.** Which end is the server was decided once, from the ports of all rules. And no automaton was ever told that its text had ended.

**Fix.** Each pattern decides by its own ports. Each state knows whether the text's end would complete a match, so `$` now matches there too, unless a snap length has cut
the datagram. Saved states keep their meaning, and nothing measurable is added.

**Tests.** `a_pattern_finds_the_same_datagrams_whatever_ports_the_others_name`, `a_datagrams_end_is_the_end_of_its_text`, `verdicts/datagram-pattern-*` and `verdicts/word-boundary-*`.

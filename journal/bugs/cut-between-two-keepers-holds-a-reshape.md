# One cut link held a reshape in `founding`
**Found by** the check of the keepers.

**How it showed.** Two of six keepers shared no group and could not reach each other. A reshape put both in one, and never ended.

**Cause.** A new group needs all of its founders, and only a leader reported a member that it could not reach.

**Fix.** Control takes a cut between two founders from their greetings, and marks one as unreached. The founding is called off and begun without it.

**Test.** `cuts::a_reshape_does_without_a_link_…`.

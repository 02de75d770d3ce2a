# Another tap's dead link hid UDP and pings to listed addresses
**Found by** the check of rules.

**Cause.** `listed_contact` took those tries from `contact_missed`, which a blind spot withholds, though the rule needs no silence.

**Fix.** Rules get `contact_withheld` in its place.

**What remains.** A datagram whose ports look like an answer's is not counted in a blind spot. The listed host's lost query and no query at all leave the same frames.

**Tests.** `verdicts/other-taps-dead-link-*` and `rules_are_told_of_a_try_…`.

# Ingress ignored `flow.fragments`
**Found by** reading, in a check of 0.4.0. It was not shown on real processes.

**Cause.** Ingress added each rule set's needs to the default ones, and that dropped their limits. The only one that it still uses is how long fragments are kept. So it could take a datagram
for a stream's start that the flows had given up.

**Fix.** Ingress starts from the first rule set's needs, and takes the shorter limit while two are in force. Giving a datagram up only puts its direction in doubt. It costs nothing.

**Test.** `ingress_keeps_fragments_no_longer_than_any_rule_set_does` in `crates/model/src/needs.rs`.

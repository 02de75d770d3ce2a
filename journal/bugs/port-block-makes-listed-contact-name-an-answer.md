# Behind a port block, `listed_contact` named hosts that only answer
**Found by** the check of clients and connectors: 20 of 20 hosts that answered from a new port were named.

**Cause.** A request was noted under the host's address, and its answer was looked up under the subscriber.

**Fix.** Tables that are written from one side and read from the other are keyed by address. No other built-in rule has such a table.

**Test.** Every case in `crates/detect/tests/listed.rs` runs with and without a port block.

# Behind a port block, `listed_contact` named hosts that only answer
**Found by** the check of clients and connectors: 20 of 20 hosts that answered from a new port were named.

**Cause.** A request was noted under the host's address, and its answer was looked up under the subscriber.

**Fix.** Tables that are written from one side and read from the other are keyed by address, and by the block that the new `.port_block` gives for either end. No other built-in rule has such a table.

**Failed attempt.** With the address alone as the key, requests to one subscriber hid all its neighbours' tries.

**Test.** Every case in `crates/detect/tests/listed.rs` runs with and without a port block.

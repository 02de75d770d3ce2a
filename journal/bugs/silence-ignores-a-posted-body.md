# A client in the body of a request made its silence hide everything

**Found by** the check of clients and connectors on 5b6dfd8e.

**How it showed.** With `for` and `why` in the address and `client` in the body, the answer was 200.

**Cause.** No body is read.

**Fix.** A new silence with a body gets 400.

**Test.** The test of the API in `crates/seine/tests/cluster/incidents.rs`

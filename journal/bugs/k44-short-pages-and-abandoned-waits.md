# K44: an API page was short before the log's end, and abandoned waits kept the API at 503
A [later design](../what-a-keeper-can-know.md) replaces part of what this leaves open.

**Found by** the check of the clients: `limit=20000` gave 10,000 of 11,000 lines, and 16 clients that hung up held all places for 60 s.

**Cause.** The limit was cut down in silence, though a short page means the end. A read runs on a thread of its own, which never learnt that its request was gone.

**Fix.** A limit outside 1 to 10,000 gets 400. A read, and the page's search too, ends at its next step once the request has been dropped.

**Tests.** Both cases of `delivery/api-page-is-short-*`.

## A deposed leader ends the page, which is open
**Found by** the check of the core: for up to 1.6 s after a cut, the old leader of the alert log gave a short page that lacked saved alerts. The next page has them. 0.4.0 has it.

**Cause.** The API reads as a follower does, which never asks a quorum where the log ends.

**Tried and undone** (d24eed47). Each request first asked a quorum, which is a write. Its check found that on full disks 40 requests then stopped all reading of the log (`delivery/api-reads-on-full-*`), and that polls grew the log. It needs a read that a quorum confirms with no write.

**Test.** `delivery/cut-keeper-ends-the-api-page-early.py`, which is expected to fail.

# The model of files waited for ever for a seal
- **Found by** repeating the tests with slow syncs, where `whatever_befalls_its_files_…` once gave up waiting for its seal.
- **Cause.** A seal ends only the session that `seine seal` saw, so that it cannot end a successor. A run that was killed just after it had asked for a session got that session after the command had looked.
  Its source then stayed open, and the status named it as lost. By hand, with kills in a run's first 60 ms and syncs of up to 5 ms, that happened in 1 of 40 tries, and in 6 of 40 with up to 60 ms.
- **Fix.** The model seals that new session too. A seal that leaves its own session open still fails the test. The product is unchanged.
- **Open.** `seine seal` says "Sealed" though the source stays open, since it takes any newer session for a successor. 0.4.0 ended whatever session there was. Nothing was tried. It could seal again if nobody attends the newer session.
  `files/seal-says-sealed-*` shows it, and is expected to fail.

## A seal just after a takeover
`a_tap_that_is_displaced_comes_back_…` waited for ever for its seal once in CI's steps, and in 1 of 48 runs with syncs of up to 25 ms. The ingress that had just returned was still sending what its earlier capture had left.
Such a one takes a seal for the one that it has waited for, and opens the source again, which is meant for a successor that waits at a gap. Nothing is lost, and a second seal ends it.
The test now waits until the ingress sends its own frames. The product is unchanged, and this variant has no test that is expected to fail.

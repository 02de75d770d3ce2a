# The model of files waited for ever for a seal
- **Found by** repeating the tests with slow syncs, where `whatever_befalls_its_files_…` once gave up waiting for its seal.
- **Cause.** A seal ends only the session that `seine seal` saw, so that it cannot end a successor. A run that was killed just after it had asked for a session got that session after the command had looked.
  Its source then stayed open, and the status named it as lost. By hand, with kills in a run's first 60 ms and syncs of up to 5 ms, that happened in 1 of 40 tries, and in 6 of 40 with up to 60 ms.
- **Fix.** The model seals that new session too. A seal that leaves its own session open still fails the test. The product is unchanged.
- **Open.** `seine seal` says "Sealed" though the source stays open, since it takes any newer session for a successor. 0.4.0 ended whatever session there was. Nothing was tried. It could seal again if nobody attends the newer session.
  `clients/seal-says-sealed-*` shows it, and is expected to fail.

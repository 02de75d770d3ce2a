# A slow HTTP receiver got one batch for ever

**Found by** the check of readers and connectors.

**How it showed.** It stored 25 alerts a second, and never got past the first batch.

**Cause.** A batch had 10 s, and was sent again at the same size.

**Fix.** A timeout halves the batch, and allows 15 s. A single alert gets ever more, up to two minutes.

**What does not work.** Doubling the time at each timeout left alerts behind a dead request long after an outage.

**Test.** `outbox::tests::a_receiver_of_small_batches_gets_each_message_once_however_it_refuses`.

# `domain_flood` missed bots that spread over resolvers, and named lossy clients
**Cause.** A client was a bot once one resolver had left 10 of its random names unanswered. And an answer made up only for earlier losses, so those at the
ends of hundreds of clients' bursts added up.

**Fix.** Names that a client loses at resolvers with which it has no other business meet in their domain's partition, and count from the tenth. One score for each
client was rejected, since every query would be a store update. Answers can now be saved for ten later losses, at the same price.

**Cost.** On 2 million frames of 100,000 bots and 16 resolvers, `detect` took 7.3 s of CPU and 395 MB, and raised the alert. 0.5.0 took 4.1 s and 270 MB, and raised none.
That is one run each of debug builds on a busy machine, and includes the search for copies.

**Left.** Answers that all come over 1 s late still raise it. When the verdict is due, their frames are those of a flood.

**Tests.** `bots_gain_nothing_by_spreading_their_names_over_resolvers`, `nor_do_the_last_losses_of_their_bursts`.

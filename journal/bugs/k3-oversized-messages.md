# K3: a message of over 256 MiB stopped all alerts for good
**Found by** the checks of the core and of the rules, independently.

**How it showed.** One FTP connection of 6 MB, a few rules on `packet`, or 80 busy sources left alerts "waiting for the store" or for a worker node,
with no warning in any log. A restart made the same message again.

**Cause.** The network dropped a frame over its limit, and `Calls` repeated it for ever. Messages were bounded by what usually keeps them small: a
worker's report by a round, a partition's by an instant, a pull by each source, and offers and pages by a count of alerts. The simulator's network had no limit.

**Fix.**
- A span of updates can end at any place in the merge order (`Span::cut`), and an engine keeps each input's frontier as such a place. So a report is cut
  within an instant or one packet's events, and two owners that cut differently still count once.
- A pull has one budget, which goes first to the source that is furthest behind. Offers, pages and the schedule of rules end at a size.
- Control refuses rules that would make its map too large.
- A frame that is still too large fails its call with both sizes, which shows as `worker_node_failing`, `replica_stopped` or a command's error.
- Keepers take frames as large as a log's largest entry. A leader of 0.4.0 could log an entry of over 256 MiB, which came from its own keeper without a
  socket, and then never replicate it.

Two designs were weighed and not built. Joining a report from pieces in the catalog, as images are, fails when a snapshot falls between two pieces: replicas
would disagree on the frontier. Cutting frames in `net` only moves the limit to a log's entry.

At first these messages followed the transfer piece all the way down. With a piece of 300 bytes a burst then waited for dozens of commits in a row, and the calm
seeds 390608 and 390982 had alerts after 1.2 s. A stored tuning may have such a piece, so a message on the alerts' path now holds at least 8 KiB.

Clusters that 0.4.0 had stuck resumed with the reference's alerts after the upgrade. One had 90 sources, one 2 million packets with one stamp under ten rules, and one
an entry of 2,048 alerts of 150 kB.

**Cost.** Format 5 has `Span::cut` and `Inputs::cut_until`. A keeper's frame may have 1 GiB, and an ingress's or operator's 256 MiB instead of 64. Speed was not
measured. Only a shard's output of over 8 MiB in a round is read a second time, to find its cuts.

**What is left.** A worker node still holds a round's whole output in memory, and a partition applies an instant in one turn. Twenty million updates of one
instant cost it its leadership for a while, and 40 million took 73 s on a busy machine, with the right alerts.

**Tests.** The simulator's checker `Bounded` holds every seed to small frames. `testing/sim/src/bursts.rs` puts thousands of packets from up to 12 sources into one
instant amid storms, and fails if any one kind of splitting is taken out. The unit tests are `an_instant_that_two_owners_cut_differently_is_applied_once_and_outlasts_images`,
`pages_of_large_alerts_end_at_their_size_and_leave_none_out`, `a_request_or_an_answer_that_is_too_large_fails_its_call` and
`rules_are_refused_before_the_map_outgrows_a_frame`.

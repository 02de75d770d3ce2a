# K7: nothing noticed a log that had stepped back

**Found by** the checks of the operator's tools and of the clients: `restores/forwarder-skips-alerts-after-restore.py`,
`restores/ingress-hangs-after-restore.py` and `delivery/forward-mixes-two-clusters.py`.

**How it showed.** After the keepers' folders were put back from a copy, or the cluster was founded anew, running readers skipped 51 of 70 alerts.
A running ingress never had another frame accepted, and a running worker node stood still.

**Cause.** Everyone knew its place only as a number. A lower one was taken for a deposed leader's, and once the new log had grown past it, for progress.

**Fix.** A place now also says in which log it is.

- A page of alerts names the newest alert by its offset and time of saving, and the reader sends that with its next search. A log with another alert
  there refuses. One that is too short is asked for its length through a quorum, which tells it from a deposed leader. The API passes the mark as a header.
- A replica of control that leads for the first time since it opened begins an *era* with a random name, and the map lists the last 256. News is stale if it
  lies in the node's own history, and fresh if the node's place lies in the news. Otherwise the log was replaced. A worker node then drops all and loads the
  checkpoints, and an ingress exits with the reason.
- Each call carries its sender's place, and a leader takes it only if that is in the history that its keeper has heard from control. Without this, a worker's
  checkpoint from the lost log reaches the restored vault before control's news reaches the worker.
- An ingress also exits if the journal lacks a batch that it had confirmed, which covers a journal that goes back alone.

Raft's terms would not do as eras, since a restored group uses the same ones again. An ingress could go on in place, but it would have to undo its session,
its settled time and its spool's discards, and a restart does all that already.

**Cost.** About 12 bytes a call, and one entry when a restarted keeper first leads control. A restarted keeper's groups take nothing from workers or ingress until
it has heard control. The API answers 409 for a `from` past the end of the log, where it gave an empty page.

**What is left.** A program that uses the API without `mark` notices only while the new log is shorter than its offset.

**Tests.** `restore::readers_stop_at_a_restored_log_whether_it_is_shorter_or_longer_than_what_they_read` on real processes, and the simulator's
`restores::after_a_restore_the_ingress_and_the_reader_say_so_and_the_workers_go_back`. Its seeds only ever damage a minority of the disks, so they could not find this.

**The check of this fix** found a gap that 0.4.0 has too: a keeper that joined after the copy wrecked the restored cluster. It is now [kept apart](two-histories-mix.md).

A later check of the tools found that `seine alerts --follow` dropped its mark when it became another build, and so skipped alerts after going back to 0.4.0. It now hands the mark on in a flag.
A release that cannot check it refuses that flag, and exits with 2. The test is `upgrades/follow-skips-alerts-after-going-back.py`.

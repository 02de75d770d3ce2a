# A two-way tap's loss named a host on another tap
**Found by** the review of the limits (X7).

**How it showed.** West had shown whole conversations. While its ingress was down it missed the answers to tries on east, and eight honest clients were named.

**Cause.** A tap counts as two-way if under 2% of its conversations are halves, and its losses then concerned only itself. But all of a small tap's answers fit into 2% of a large one.

**Fix.** While a two-way tap has no ingress or no link, control lists an absence for each tap that is not known to see its own answers. It reaches only that tap's tries that wait for an answer.

**Not built.** To let every loss reach every tap would hide all ping sweeps whenever one of many sound taps is away.

**Cost.** Ping sweeps and UDP scans on one-way and unsampled taps are hidden during such a loss, and for 13 s after a stop. SYN scans are not.

**Drops and refusals** have blind spots, with a share and groups of pairs. For 10 minutes after one, or while a two-way tap lags by 5 s, control lists the same taps as `exposed`, and those spots then reach them too. `nor_does_one_that_drops_or_refuses_them` shows it.

**What remains.** Two cases are impossible. A mirror that stops with its link up shows the same as servers that stop answering (`silent`). And a route that first moves between two two-way taps during a loss leaves no frame that shows it.

**Test.** `a_two_way_tap_that_loses_anothers_answers_…`, with a crash, a stop and a dead link. Before, it named `10.50.24.1` to `10.50.31.1` too.

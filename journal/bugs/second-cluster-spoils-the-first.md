# Empty founders founded a second cluster (J1)
**Found by** the review of the specification, and then shown on real processes.

**How it showed.** The first keepers were rebuilt from the folders that `seine init` had made, while the later ones were down. They founded a second cluster, which took traffic.

**Cause.** Such a keeper has the files and hears the frames of its first start. [Earlier fixes](j7-torn-sectors-and-empty-founders.md#empty-founders) helped only if its folder, or a client's, had seen the cluster grow.

**Fix.** A founding is tentative until its first source, and a client that recalls later keepers holds it up. The authority's folder has granted every keeper, so once it has seen the cluster with a source, it recalls all of them
that it has not seen removed. No clock has a say.

**A failed attempt.** A folder permitted a founding for an hour, and then needed an operator's command. That left the first hour open, and keepers that were started a day later, as by systemd, founded nothing. It is undone, with `seine keepers found`.

**What is left.** Founders, and the client that brings the first source, all with folders from before the cluster grew, while the later keepers are away. Each process then has the files and hears the frames of a first start,
which must work with no command (`known_issue_empty_founders_…`, and the script with `old`). The two clusters stay apart, and each keeps its data.

**Cost.** To start over takes `presume-lost` for a keeper that was granted and never started. The authority's folder is the same if that keeper joined after its last command and has the data (`the_authority_recalls_…` pins the wait).

**Tests.** `restores/second-cluster-spoils-the-first.py`, `the_authority_recalls_each_keeper_…`, and for the failed attempt `restores/late-first-start-founds-nothing.py`.

# Empty founders founded a second cluster (J1)
**Found by** the review of the specification, and then shown on real processes.

**How it showed.** The first keepers were rebuilt from the folders that `seine init` had made, while the later ones were down. They founded a second cluster, which took traffic.

**Cause.** Such a keeper has the files and hears the frames of its first start. [Earlier fixes](j7-torn-sectors-and-empty-founders.md#empty-founders) helped only if its folder, or a client's, had seen the cluster grow.

**Fix.** A folder permits a founding only for an hour after it was granted. After that, an empty founder waits for an operator's list of later keepers, and then for those keepers.
The folder with the authority has granted them all, so any command there that finds no cluster sends its list. The documented start has `seine status` there, and so works at any pace.
Until that folder has seen the cluster run, its list leaves out keepers that were only granted. A check had found that a spare otherwise held up the first founding.
Other operators need `seine keepers found`. To ask for that command at every founding was rejected, since a start that runs no operator's command would then hang.

**What is left.** A cluster that grows and loses all its founders within that hour, while no client recalls a later keeper (`known_issue_empty_founders_…`, and the script, which takes a minute). An old copy of the authority's folder is believed too.

**Cost** (reckoned). A founding from old folders takes an operator's command and a second more.

**Tests.** `founders_that_are_rebuilt_from_old_folders_wait_…` is the known issue's run with lapsed permits. Without those it fails with `a second cluster took a source`.
`a_founder_with_an_old_folder_founds_only_…` runs the commands.

# The design journal
Each file is one decision: the problem, every option that was tried with its numbers, and the choice. Figures are those of the commit that the file
names. [Performance](../docs/performance.md) has today's. A file whose design was replaced says so in its first line.

[Each release's single changes](single-changes.md) are listed in one file. [The bugs of 0.4.0](bugs/README.md) have a folder of their own, with a file for each fix. [A table](known-bugs-of-6cdc6deb.md) has the later ones, and their limits were [read again](limits-read-again.md). [The bugs of 0.7.0](bugs-of-0.7.0.md) have a list too.

## Measuring
- [The baseline](baseline.md)
- [Figures of 0.1.0 and 0.2.0](earlier-figures.md)
- [Figures of the builds before 0.7.0](figures-before-0.7.0.md)
- [Where the cluster's CPU goes](cluster-cpu.md)
- [What a cluster costs before the first packet](fixed-costs.md)
- [Winning back speed after 0.1.0](winning-back-speed.md)
- [Runs on real machines](real-machines.md)
- [The worst day](worst-day.md)
- [Where the time goes](where-the-time-goes.md)
- [A thousand machines](a-thousand-machines.md)
- [A slice of the day](a-slice-of-the-day.md)
- [Machines that their hosts rob](robbed-machines.md)
- [What the fixes since 6cdc6deb cost](cost-of-the-fixes.md)
- [What the redesigns after 0.6.0 cost](cost-of-format-8.md)
- [The cost with runners, families and short flows](cost-with-runners.md)
- [The cost with compiled plans, and the models on a quiet machine](cost-with-compiled-plans.md)
- [What a flat profile still gave](a-flat-profile.md)
- [40M flows that open in a second](opening-flows.md)
- [Making a trace cheaply, one tap at a time](trace-generator.md)
- [What to share, and which hash](sharing.md)
- [Measuring against the limits](roofline-command.md)
- [The day with a carrier's settings](a-carriers-day.md)
- [Figures of 0.7.0](figures-of-0.7.0.md)
- [Timing with a carrier's settings](timing-with-settings.md)

## Capture
- [Reading a live interface](live-capture.md)
- [Capturing without a packet socket](capture-hook.md)
- [A lane for each processor, and what a captured frame costs](capture-lanes.md)
- [One busy interface, and what a live frame costs](one-busy-interface.md)
- [Reading captures: copy or map](reading-captures.md)
- [Skimming a file out of order](skimming.md)
- [Headers that do not say what they carry](encapsulations.md)
- [Which interfaces get the hook](mirror-ports.md)
- [A ring that outlives its process](a-ring-that-outlives-its-process.md)
- [A jump that few frames confirm](unconfirmed-jumps.md)
- [Searches for open tunnels](searches-for-open-tunnels.md)
- [Wrapped tries count for both pairs](wrapped-tries.md)

## Ingress
- [The journal's encoding, and reading it back](batch-encoding.md)
- [Which payload bytes to ship](payload-thinning.md)
- [Thinning that changes no answer, on any port](thinning-by-direction.md)
- [A flood's price in the journal](opaque-segments.md)
- [Replies after a gap, and in another flow](replies-after-a-gap.md)
- [State before sharding: outer fragments and SSH marks](state-before-sharding.md)
- [A tunnel whose fragments pass different taps](split-tunnels.md)
- [Knowing a file again](file-identity.md)
- [Live taps: one mechanism for outages, standbys, restarts and clocks](live-ingress.md)
- [Waiting for a tap that is away](waiting-for-taps.md)
- [Streams instead of an elected writer](streams.md)
- [Late taps, leaps and frames that lack bytes](late-taps-and-leaps.md)
- [Takeovers: prove the place, or list a gap](takeover.md)
- [Files and pipes beside live taps](idle-sources.md)
- [Telling overload from a fault](overload.md)
- [Blind spots: no verdict rests on a frame that was lost](blind-spots.md)
- [Bursts and columns at ingress](bursts.md)
- [The payload half of ingress: a table that never stalls, and fewer bytes read and shipped](thinning-at-speed.md)
- [Bulk traffic at ingress](bulk-at-ingress.md)
- [Readers across a change of rules](readers-across-rule-changes.md)
- [A busy tap: bursts, and threads that divide it by shard](tap-threads.md)
- [A busy tap: parts that share nothing, cut by time](parts-of-a-tap.md)
- [500 taps](many-taps.md)
- [One law for shedding](shedding-law.md)
- [Thinning with no memory, which the reference applies too](thinning-with-no-memory.md)
- [No omitted byte is guessed at](omitted-bytes.md)
- [Ingress: one scan of a segment, and short paths for the rest](one-scan-of-a-segment.md)
- [A tunnel's fragments, with no guess](tunnels-fragments-with-no-guess.md)
- [Standbys cut in time, and subtract one edge](cutting-in-time.md)
- [Proofs at the seam](proofs-at-the-seam.md)
- [A pipe is a file, and files wait for the present](a-pipe-is-a-file.md)
- [Never guess a boot](never-guess-a-boot.md)
- [Packet time never leaps](never-leap.md)
- [Frames of one nanosecond](frames-of-one-nanosecond.md)
- [A tap waits for the keepers' disks](a-tap-waits-for-disks.md)
- [A spool folder's name holds on one machine](spool-folders-and-their-machines.md)
- [Ingress, read instruction by instruction](ingress-by-its-instructions.md)
- [Slices on huge pages](slices-on-huge-pages.md)
- [Packed gauges](packed-gauges.md)
- [Reading a backlog's frames once](culling-once.md)

## Journal, replication and transport
- [How much of the Raft library to use](raft-library.md)
- [Letting a voter return with a disk that it cannot trust](rejoin-rule.md)
- [What a keeper can know at its start](what-a-keeper-can-know.md)
- [Backup and restore](backup.md)
- [Seeing and acting without a quorum](without-a-quorum.md)
- [Writing the log for the least CPU](log-writes.md)
- [What a frame costs](transport-cost.md)
- [Getting traffic to flow again after a partition](transport-recovery.md)
- [What keepers spend](keeper-cpu.md)
- [Who says how far the merge has come](horizon.md)
- [Keeping passwords off the disks](encryption-at-rest.md)
- [Why alerts were late](late-alerts.md)
- [Sealing a batch once](sealing-once.md)
- [What keepers pay for moving bytes](keepers-bytes.md)
- [What a round costs the keepers](rounds.md)
- [Fresh memory, and control's tick](fresh-memory-and-ticks.md)
- [What the rewrites had cost small loads](small-loads.md)
- [Founding by a command](founding-by-command.md)
- [A restore does not reopen the past](restore-keeps-the-time.md)
- [Compressing checkpoints and images](compressed-state.md)
- [Reading a backlog once](reading-a-backlog-once.md)
- [Threads that sleep, and what keepers still spend](threads-that-sleep.md)

## Flows and workers
- [Flows in bursts, on flat tables](flows-in-bursts.md)
- [Where a short flow's time went](short-flows.md)
- [Less for each packet on a shard, and in the reference](less-for-each-packet.md)
- [The flow table](flow-table.md)
- [Forgetting flows exactly, without a timer for each](flow-expiry.md)
- [A flow's identity](flow-identity.md)
- [A forged RST and SYN in mid-session](forged-syn.md)
- [Junk, urgent bytes and lenient servers](segments-in-doubt.md)
- [Reading a stream once, at a bounded price](reading-once.md)
- [Following TCP by its numbers](tcp-by-its-numbers.md)
- [Where a worker still differed from the reference](false-starts.md)
- [What a packet costs a worker](worker-cpu.md)
- [What the fixes after 0.5.0 cost](cost-of-right-answers.md)
- [Workers' CPU after 0.5.0](cold-shards.md)
- [Workers on a carrier's mix, and the reference's loop](cold-shards.md)
- [The reference: how it merges, and how fast it is](reference-speed.md)
- [Shards belong to nodes, and workers share them](workers-and-shards.md)
- [Shards that are large or slow](large-and-slow-shards.md)
- [Moving shards while a pool is behind](moving-under-load.md)
- [Sizing the pool, and moving its shards](following-the-traffic.md)
- [Keeping a memory limit without evicting](memory-limits.md)
- [Refusing a flood and nothing else](refusing-floods.md)
- [Refusing at the head of a backlog](refusing-at-the-head.md)
- [A grant of work for floods](a-grant-for-floods.md)
- [A grant that neither a fault nor its own growth upsets](a-grant-that-holds.md)
- [A node is judged by its progress, and a flood gets a steady sample](slow-nodes-and-steady-samples.md)
- [Typed rows for the keys of a flood](typed-rows.md)
- [Checkpoints that are even, and in layers](even-checkpoints.md)
- [Loading checkpoints on all threads](loading-on-all-threads.md)
- [One skew and one wait](one-skew.md)
- [Padding within the IP length](padding.md)
- [Less for flows, records and the archiver](less-for-flows-and-records.md)
- [Recovering on all machines](recovering-on-all-machines.md)

## Protocols and verdicts
- [One registration for a protocol, and one declaration for an event](protocol-registry.md)
- [Reading logins as real servers do](login-protocols.md)
- [Counting SSH tries from sizes](ssh-tries.md)
- [SSH against a matrix of real clients and servers](ssh-matrix.md)
- [Weighing failures against successes](verdict-rules.md)
- [Scans as running scores](scan-scores.md)
- [Login rules as running scores, and verdicts that the packets support](login-scores.md)
- [Rules for the operator's own hosts](our-hosts.md)
- [Honest hosts in the generator, and what they found in the rules](honest-hosts.md)
- [What a break-in is, what excuses a refusal, and which replies count](what-a-break-in-is.md)
- [Outages, invitations and closed ports](what-the-target-said.md)
- [Signalling, management, DNS floods, more encrypted logins and more mirrors](wider-attacks.md)
- [A packet that is seen twice counts once](seen-twice.md)
- [A loss excuses only a login whose request was not seen](excusing-only-unasked-logins.md)
- [Misses that are no probes, and a contact that is a miss](honest-misses.md)
- [Empty answers, and long names that hold no data](empty-answers-and-long-names.md)

## Rules and the store
- [Where rule state lives, and how handlers are sliced](rule-placement.md)
- [How rule tables are stored](rule-tables.md)
- [Flat rule state, and one plan for an event](flat-rule-state.md)
- [Rules in cold caches](rules-in-cold-caches.md)
- [Families of tables](families-of-tables.md)
- [Machine code for plans, and what it did not gain](machine-code-for-plans.md)
- [What a flood of forged sources, and a sum of bytes, may keep](floods-and-sums.md)
- [The evaluator, and reading files](evaluator-and-files.md)
- [Scores, shared definitions, and the DNS rules](scores-in-the-language.md)
- [The zone in every key](zones-in-keys.md)
- [What `rules apply` builds on](changing-rules.md)
- [Two store tiers instead of a stage for each hop](store-tiers.md)
- [What a store update costs](store-cpu.md)
- [Hot keys, and the other hard cases](hot-keys.md)
- [Followers that only log](followers-that-only-log.md)
- [The store in cells, on its leader alone](store-cells.md)
- [Runners: the store on worker nodes](runners.md)
- [Slow keepers, restarts and the keepers' memory](slow-keepers-and-restarts.md)
- [Many named scanners](many-scanners.md)
- [Moves without a pause, rounds on all threads, and a spare machine](moves-without-a-pause.md)
- [A drain after a restart](a-drain-after-a-restart.md)
- [The store's delay](the-stores-delay.md)
- [New journals and partitions under load](reshaping.md)
- [A rule's samples and counts decide its layout too](evidence-and-counts-are-placed-whole.md)
- [Lists behind NAT64](nat64-and-lists.md)
- [Marks on events, and plans in cold caches](marks-and-cold-plans.md)

## Alerts and operations
- [One search, in the alert log](alert-search.md)
- [Flow records that cost nothing until they are wanted](flow-records.md)
- [Records wait in their shard's checkpoint](records-to-the-archive.md)
- [An archive of flows that needs no lock](the-archive.md)
- [The history's figures, and two aims that it misses](the-historys-figures.md)
- [Where a forwarder goes on after a crash](forwarding-alerts.md)
- [A console and metrics that cost nothing while nobody looks](console.md)
- [A status that tells the truth](named-problems.md)
- [A crate for ingress, timers that add up, and generated references](the-house.md)
- [The config file is the flags](config-file.md)
- [Upgrades that cannot corrupt](upgrades.md)
- [The alert log takes each key once](alert-keys.md)
- [Networks, subscribers and taps](networks.md)
- [Incidents, and tallies that no batch can change](incidents.md)
- [A victim's incident](victims.md)
- [Lists as data](lists.md)
- [Names in QUIC and HTTP, and addresses in DNS](names-in-quic-http-and-dns.md)
- [Provisional alerts while a tap is away](scout.md)
- [Sending alerts to receivers that do not acknowledge](receivers.md)
- [Drain before an upgrade](drain-before-an-upgrade.md)
- [Live upgrades only from the last release](live-upgrades-from-the-last-release.md)
- [Syslog confirms only by a prompt close](syslog-confirms-only-by-a-prompt-close.md)
- [Who withdraws provisional alerts after a restore](withdrawing-after-a-restore.md)

## Checking
- [The simulator](simulator.md)
- [Fuzzing the parsers](fuzzing.md)
- [Testing faults on real processes](fault-drill.md)
- [Checking live taps from outside](tap-drill.md)
- [A list of right answers that does not come from the detector](planted-attacks.md)
- [Checking detection against a second reading](independent-detection-check.md)
- [Reading the code against what it relies on](spec-review.md)
- [The final check of 8c2d6f8](first-final-check.md), which the next replaces
- [The final check of 0.4.0](final-check.md)
- [The final check of 0.5.0](final-check-0.5.0.md)
- [The final check of 0.6.0](final-check-0.6.0.md)
- [Timing 0.6.0](timing-0.6.0.md)
- [Timing 0.7.0](timing-0.7.0.md)
- [What the checks of 0.4.0 still find](open-faults.md)
- [Checks that fixes have changed](changed-checks.md)
- [What became of the known issues of 0.5.0](known-issues-of-0.5.0.md)
- [What became of the known bugs of 6cdc6deb](known-bugs-of-6cdc6deb.md)
- [One scheduler for all tests](test-scheduler.md)
- [The release build](the-release-build.md)
- [Budgets of instructions in CI](instruction-budgets.md)
- [Scripts that became scenes of the simulator](retired-scripts.md). Older entries still name them.
- [Checking the promises after streams and the TCP engine](promise-check-of-streams-and-tcp.md)
- [Checking the promises after reshapes, backups, lists and packed rows](promise-check-of-reshapes-and-backups.md)
- [Eleven seeds that failed](eleven-failed-seeds.md)
- [Checking the promises after the redesigns of format 8](promise-check-of-format-8.md)
- [Checks that changed after 0.6.0](changed-checks-after-0.6.0.md)
- [Checks that changed after 0.7.0](changed-checks-after-0.7.0.md)
- [What became of the known bugs of 0.6.0](rows-of-0.6.0.md)
- [The last losses in upgrades](last-losses-in-upgrades.md)
- [Checking the promises after runners, new tables and the grant](promise-check-of-runners.md)
- [Checking the promises after the flow history](promise-check-of-the-history.md)
- [Checking the promises of 0.7.0](promise-check-0.7.0.md)

## Designs that ended bugs of 0.7.0
- [A drain is a lease](a-drain-is-a-lease.md)
- [A switch needs a quorum](a-switch-needs-a-quorum.md)
- [Every event names its silence](every-event-names-its-silence.md)
- [Hold first, and refuse only what the cluster has been seen not to manage](hold-then-refuse.md)
- [Flows have one way to a byte, and an oracle that has them all](one-way-to-a-byte.md)
- [An archive knows its cluster's timelines, and the cluster its archive](the-archives-timelines.md)
- [What lies with a ring](what-lies-with-a-ring.md)

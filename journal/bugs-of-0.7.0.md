# The bugs of 0.7.0
Each has a file. The manual lists what is [open](../docs/known-issues.md).

- [A database's closing notice passed for a refusal](bugs/a-closing-notice-passed-for-a-refusal.md)
- [A login in clear hid behind a record's header](bugs/a-login-hid-behind-a-records-header.md)
- [A name waited 5 s for a server that no tap showed](bugs/a-name-waited-5-s-for-an-unseen-server.md)
- [A port's own protocol hid another that shares its words](bugs/a-ports-protocol-hid-another.md)
- [A hello in several records lost its name off the ports of TLS](bugs/a-record-parted-a-name-off-the-ports-of-tls.md)
- [A server could have its visitors blocked](bugs/a-server-had-its-visitors-blocked.md)
- [Any user read the history in a folder that was there already](bugs/any-user-reads-the-history.md)
- [The archiver ignored `seine up --memory`](bugs/archiver-ignores-the-memory-limit.md)
- [An archiver that was shut out still got every flow](bugs/archiver-that-was-shut-out-gets-the-flows.md)
- [An archiver that stored nothing kept its shards, and was not named](bugs/archivers-were-not-judged.md)
- [A tap that was away left no gap in the history](bugs/away-tap-leaves-no-gap.md)
- [A crash that also killed the ring's holder lost finished batches](bugs/batches-die-with-the-holder.md)
- [One 409 from a bucket lost confirmed records](bugs/bucket-conflict-loses-records.md)
- [A copy that failed after "200 OK" lost confirmed records](bugs/bucket-copy-fails-after-200.md)
- [An upgrade that was called off barred the archive](bugs/called-off-upgrade-bars-the-archive.md)
- [Calling an upgrade off held alerts, or withheld scans](bugs/calling-an-upgrade-off.md)
- [A list of capabilities passed for a login](bugs/capabilities-passed-for-a-login.md)
- [A clock that was stepped during a crash doubled frames, or lost them](bugs/clock-step-in-a-crash-miscounts-frames.md)
- [A cloned machine passed for the original](bugs/clone-passes-for-the-original.md)
- [The API found no alert for a Community ID with a plus](bugs/community-id-with-a-plus.md)
- [Smaller faults of the console of 0.7.0](bugs/console-faults-of-0.7.0.md)
- [A counter that stood still hid a gap](bugs/counter-that-stands-still-hides-a-gap.md)
- [A cut outlasted its cause](bugs/cut-outlasts-its-cause.md)
- [`seine down` skipped its drain](bugs/down-skips-its-drain.md)
- [Evidence showed flows that were not the incident's](bugs/evidence-shows-other-flows.md)
- [A feed that changes filled the keepers' memory](bugs/feed-that-changes-fills-the-keepers.md)
- [A refused flood hid all scans that came from its victims](bugs/flood-hides-its-victims-scans.md)
- [Three kinds of flood were never rationed, and other traffic paid](bugs/floods-that-were-never-rationed.md)
- [`flow` and `once_a_second` differed from event to event](bugs/flow-differs-with-an-events-roles.md)
- [`flow_ended` named another `flow` in each record](bugs/flow-ended-names-another-flow.md)
- [Forged segments full of logins filled the memory](bugs/forged-logins-filled-the-memory.md)
- [The forwarder misread three of its targets](bugs/forwarder-misreads-its-targets.md)
- [Frames that were hidden during a crash were in no count](bugs/frames-hidden-during-a-crash.md)
- [The history changed the alerts of a new rule, and lost open flows beside one](bugs/history-and-rules-share-a-recorder.md)
- [The history's settings misled](bugs/history-flags-of-the-local-cluster.md)
- [`seine up --history off` stranded the last records](bugs/history-off-strands-records.md)
- [A history that was turned off went on](bugs/history-that-was-turned-off-goes-on.md)
- [A host's page and its evidence mixed customers](bugs/host-page-mixes-customers.md)
- [A hunt listed hosts that a scanner had only probed](bugs/hunt-lists-probed-hosts.md)
- [A hunt counted answered flows as unanswered, and many as one](bugs/hunt-miscounts-flows.md)
- [A hunt named the NAT address, and not its subscribers](bugs/hunt-names-a-nat-address.md)
- [An idle cluster refused a burst](bugs/idle-cluster-refuses-a-burst.md)
- [An idle node that was switched off stayed down](bugs/idle-node-stays-down.md)
- [A tap on an `ifb` counted every frame as dropped](bugs/ifb-counts-every-frame-as-dropped.md)
- [Incidents and their exports claimed more than was proved](bugs/incidents-blame-the-wrong-host.md)
- [An interrupted drain held all alerts](bugs/interrupted-drain-holds-all-alerts.md)
- [A keeper that restarted after the drain could not go back](bugs/keeper-cannot-go-back-after-the-drain.md)
- [A killed pipe lost frames in no count and no gap](bugs/killed-pipe-leaves-no-gap.md)
- [A link that was down during a crash named honest hosts](bugs/link-down-in-a-crash-names-honest-hosts.md)
- [A link that was down during a pause named honest hosts](bugs/link-down-in-a-pause-names-honest-hosts.md)
- [Lost frames named honest hosts in five rules](bugs/lost-frames-name-honest-hosts.md)
- [With `log/` lost, a span that retention had deleted was called covered](bugs/lost-log-claims-a-deleted-span.md)
- [After the log's newest entries were lost, a merge deleted good files](bugs/lost-log-entries-delete-files.md)
- [An archiver that lost its mount took all records](bugs/lost-mount-takes-all-records.md)
- [Many source names stalled each new one](bugs/many-sources-stall-the-history.md)
- [At the size limit, a merge hid records from a running search](bugs/merge-hides-records-from-a-search.md)
- [A missing file could pass for "nobody"](bugs/missing-file-passes-for-nobody.md)
- [A new ingress discarded the ring of a hung one](bugs/new-ingress-discards-a-hung-ones-ring.md)
- [After a restart, a new source took an old one's flows](bugs/new-source-takes-an-old-ones-flows.md)
- [A new window unpacked a flood's state](bugs/new-window-unpacks-a-floods-state.md)
- ["The newest" and "the first" records were neither](bugs/newest-and-first-were-neither.md)
- [The next file stranded the frames after a jump](bugs/next-file-strands-the-frames-after-a-jump.md)
- [Worker nodes did not follow an upgrade](bugs/nodes-do-not-follow-an-upgrade.md)
- [An old port's ring displaced the frames of the new one](bugs/old-ports-ring-displaces-new-frames.md)
- [Bytes that Seine had left out put honest clients on the block list](bugs/omitted-bytes-blocked-honest-clients.md)
- [One scanner's set took a keeper past `--memory`](bugs/one-scanners-set-passes-the-memory-limit.md)
- [The rules for our own hosts named honest ones](bugs/our-honest-hosts-are-named.md)
- [The rules for our own hosts missed floods that the manual promised](bugs/our-hosts-floods-are-missed.md)
- [A break-in blamed and dated its client by others' guesses](bugs/owner-is-blocked-for-anothers-guesses.md)
- [Plans for repeated numbers took a node past `--memory`](bugs/plans-for-repeated-numbers-pass-the-memory-limit.md)
- [`kill -9` and a prompt start threw the ring away](bugs/prompt-restart-discards-the-ring.md)
- [A flood of QUIC's Initials overran the tap](bugs/quic-initials-had-no-bounded-price.md)
- [QUIC's names hid in many frames, and behind a short packet number](bugs/quic-names-hid-in-frames-and-numbers.md)
- [A read-only spool disk stopped every restart again](bugs/read-only-spool-stops-a-restart-again.md)
- [A record took another flow's packet for a copy](bugs/record-takes-another-flows-packet-for-a-copy.md)
- [Records' text took a worker node past `--memory`](bugs/records-of-long-answers-pass-the-memory-limit.md)
- [A reload in an outage lost frames if the keepers' clocks had been set back](bugs/reload-in-an-outage-under-slow-clocks.md)
- [Reloads of a writer and its standby left a ring with no holder](bugs/reloads-leave-a-ring-without-a-holder.md)
- [A ring lost its holder when its interface went, or its hook gave way](bugs/replaced-ring-loses-its-holder.md)
- [A resolver was named for following its client's alias](bugs/resolver-is-named-for-an-alias.md)
- [A reload or restart on a dead link named honest hosts](bugs/restart-on-a-dead-link-names-honest-hosts.md)
- [After `seine restore`, records were stored twice](bugs/restore-stores-records-twice.md)
- [After a restore from a copy, records were dropped in silence](bugs/restored-copy-drops-records.md)
- [The ring was not found if its folder was spelt another way](bugs/ring-is-lost-if-its-folder-is-spelt-otherwise.md)
- [A ring whose interface had gone was adopted, or never found](bugs/ring-of-an-interface-that-has-gone.md)
- [A sealed announcement withheld scans for ten minutes](bugs/sealed-announcement-withholds-scans.md)
- [Half of all searches failed while one of two archivers lacked its bucket](bugs/searches-fail-with-one-archiver.md)
- [A second tap halved the thresholds of `flood_source` and `amplifier`](bugs/second-tap-doubles-a-flood.md)
- [The shipped units did not do what the guide says](bugs/shipped-units-miss-their-jobs.md)
- [On SeaweedFS, `--since` skipped its first day](bugs/since-skips-its-day.md)
- [A backlog that took over 30 s to upload was never stored](bugs/slow-bucket-takes-no-backlog.md)
- [Slow syncs passed for a full cluster](bugs/slow-syncs-pass-for-a-full-cluster.md)
- [A refused flood took every keeper past its memory](bugs/spared-frames-fill-the-keepers.md)
- [A stale ring made the new ingress leave instead of the old one](bugs/stale-ring-makes-a-successor-leave.md)
- [A tap that was shut down was never missed](bugs/stopped-tap-is-never-missed.md)
- [A flood of stray fragments stalled its tap](bugs/stray-fragments-stall-a-tap.md)
- [Takeovers amid repeated frames lost frames and scans](bugs/takeover-amid-repeats-and-scans-loses.md)
- [A tap kept every version of the rules for good](bugs/tap-keeps-every-version-of-the-rules.md)
- [The history missed names, and took an upload's text for one](bugs/the-history-missed-names-and-took-text-for-one.md)
- [The reference acted on bytes that workers never got](bugs/the-reference-saw-bytes-that-workers-lacked.md)
- [A subscriber's own tunnel put any address on the block list](bugs/two-way-tunnel-blocks-any-address.md)
- [One archiver with a wrong clock deleted the whole history](bugs/wrong-clock-deletes-the-history.md)
- [Victims were made up, left out, or foreign](bugs/wrong-victims.md)
- [A flood that was refused for tight disks came back](bugs/flood-returns-to-tight-disks.md)
- [A quiet tap was cut for another's backlog](bugs/quiet-tap-is-cut-for-anothers-backlog.md)
- [An answer of DNS joined a name of TLS](bugs/an-answer-joined-a-name-of-tls.md)
- [A checker missed a moment without any capture](bugs/checker-misses-a-moment-without-capture.md)
- [Culling a backlog starved the ring](bugs/culling-starves-the-ring.md)
- [A burst that had ended paid for the traffic that followed](bugs/ended-burst-pays-for-what-follows.md)
- [Keepers that are all as crowded trade their leads](bugs/equally-crowded-keepers-trade-leads.md)
- [A file's flood of fragments filled the memory before it was refused](bugs/files-credit-outruns-the-memory.md)
- [A refused flood's sample came too early, and grew unfelt](bugs/floods-sample-overshoots.md)
- [Full links passed for dead nodes](bugs/full-links-passed-for-dead-nodes.md)
- [The hold measured its own window](bugs/hold-measures-its-own-window.md)
- [A late cluster blamed honest connections](bugs/late-cluster-blames-honest-connections.md)
- [One keeper's full disk holds all checkpoints, and then all alerts](bugs/one-full-disk-holds-all-checkpoints.md)
- [A keeper that restarts trims nothing for a lap, and fills its disk](bugs/restarted-keeper-trims-nothing.md)
- [A slight surge paid for others, and took a tap's time](bugs/slight-surge-pays-and-is-followed.md)
- [Sound nodes passed for slow](bugs/sound-nodes-passed-for-slow.md)
- [Two adopted rings counted false drops](bugs/two-adopted-rings-count-false-drops.md)

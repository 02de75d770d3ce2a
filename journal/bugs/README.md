# The bugs of 0.4.0
Outside checks of 0.4.0 numbered its bugs: K for those shown on real processes, J for those that this journal had recorded, and N for what the manual
excused. Each fix has a file here. The manual lists what is [open](../../docs/known-issues.md), and [`testing/bugs`](../../testing/bugs/README.md) has the scripts. Later bugs have [a table of their own](../known-bugs-of-6cdc6deb.md).

| Rows | State |
|---|---|
| [K1](k1-groups-founded-twice.md), [K2](k2-units-kill-nodes.md), [K3](k3-oversized-messages.md), [K5](k5-forwarder-misled-by-neighbours.md), [K6](k6-another-charter.md), [K7](k7-logs-that-step-back.md), [K8](k8-source-ahead-pins-the-journal.md), [K9](k9-keepers-and-addresses.md), [K10](k10-copied-folders.md), [K12](k12-readers-keep-stale-seeds.md), [K13](k13-tap-left-behind.md), [K14](k14-one-tap-ends-the-others.md), [K15](k15-shedding-on-a-forecast.md), [K16](k16-writer-cut-from-its-journal.md), [K18](k18-harmed-or-hung-spool.md), [K19](k19-upgrades-and-reloads-lose-frames.md), [K20](k20-ring-change-doubles-frames.md), [K21](k21-silent-tap-hides-scanners.md), [K22](k22-receipt-after-a-handover.md), [K23](k23-pipe-beside-a-tap.md), [K24](k24-frames-count-twice.md) ([2](k24-last-second-on-busy-links.md), [3](k24-overlap-after-a-seal.md)), [K25](k25-input-that-breaks-off.md) ([2](k25-older-file-bars-the-growing-one.md), [3](k25-refused-runs-change-the-source.md), [4](k25-strays-bar-the-unfinished-file.md)), [K26](k26-more-never-returns.md), [K27](k27-receipts.md), [K28](k28-settings.md), [K29](k29-a-copy-passes-for-a-missing-segment.md), [K30](k30-upgrade-from-0.1.0-loses-logins.md), [K31](k31-ftp-demand-for-tls.md) ([2](k31-ldap-steps-were-logins.md), [3](k31-redirect-before-refusal.md)), [K32](k32-answered-names.md) ([2](k32-early-dial.md), [3](k32-forms-of-a-name.md), [4](k32-outage-of-lasting-sessions.md), [5](k32-shared-connection.md), [6](k32-snmp-poller.md), [7](k32-trunk-outage.md), [8](k32-vnc-port-check.md)), [K33](k33-arista-r3.md) ([2](k33-guessing-under-tls.md), [3](k33-repeated-sctp-cookie.md)), [K34](k34-a-wider-window-raises-a-key-again.md) ([2](k34-datagram-patterns.md)), [K35](k35-stuck-nodes-keep-their-shards.md), [K36](k36-keepers-wait-too-early.md), [K37](k37-writing-plans-stalls-workers.md), [K38](k38-tokens-and-rules-in-clear.md), [K41](k41-pool-shrinks-while-taps-wait.md) ([2](k41-pool-stops-growing.md)), [K42](k42-ways-back.md), [K44](k44-exit-code-for-an-old-refusal.md) ([2](k44-short-pages-and-abandoned-waits.md)), [K53](k53-http-port-moves.md), [J3](j3-checkpoints-that-do-not-load.md), [J4](j4-node-that-spins.md), [J6](j6-forwarder-trusted-the-cache.md), [J12](j12-rule-change-loses-a-hello.md), [J16](j16-malformed-batches.md), [J17](j17-overflows-from-frames.md), [J24](j24-flood-past-its-threshold.md), [J25](j25-mapped-addresses.md), [J31](j31-pipes-and-forgotten-files.md), J34, [J36](j36-mapped-files.md), [J37](j37-blank-lines.md) ([2](j37-search-depends-on-cores.md)), [J55](j55-second-node-dies-of-its-port.md), [J56](j56-any-user-reads-alerts.md), [N22](n22-a-new-window-empties-tables.md) | Fixed. Each file says what its fix does not reach, and what the check of it found. K7, K13, K27, K32, K34 and K35 have open siblings. J34 is in K27's file. |
| J32, J54, N18, N21, N29 | Went with K23, K28, J31, J12 and K13. |
| [K4](k4-lone-frames.md) ([2](k4-wild-stamps.md), [3](k4-wild-runs.md)) | Fixed, but for close stamps in the past that end an input or begin a sorted one. |
| [K11](k11-bad-sectors-and-flipped-bits.md) ([2](k11-full-disk-stops-an-upgrade.md)) | Fixed. |
| [K17](k17-horizon-passes-frames-on-their-way.md) | Fixed, but for a tap that joins over 2 s after the others. Control cannot wait for a tap of which it has never heard. |
| [K39](k39-rereading-holds-taps.md) ([2](k39-waits-start-again.md)) | Fixed, but for rereading at a restart. |
| [K40](k40-replica-that-is-cut-off.md), [J21, N36](status-forgets-at-an-election.md), [J52](j52-a-greedy-rule-is-not-named.md) | Fixed. |
| [K43](k43-keeper-passes-memory-in-recovery.md) ([2](k43-tuning-that-stops-the-cluster.md)) | Fixed. |
| [J5](j5-rotated-files-out-of-sight.md), [N27](n27-what-no-forwarder-can-know.md) | Fixed where the rotated file can be seen. The rest has no fix. |
| [J7](j7-torn-sectors-and-empty-founders.md) | Fixed, but for founders that lose their access folders too. Their second cluster is kept apart. |
| [J11](j11-sources-ship-what-they-doubt.md), [J13](j13-forged-reset-and-syn.md), [J14](j14-sound-junk.md), [J15](j15-pipelined-logins.md) ([2](j15-sip-nonce-from-another-port.md), [3](j15-ssh-guess-without-a-close.md), [4](j15-telnet-after-a-login.md)), [J23](j23-unopened-tunnel-in-silence.md), [J26](j26-srv6-vpn.md), [J29](j29-refused-sweep-of-a-busy-port.md), [J30](j30-flood-pushes-out-tunnel-fragments.md), N19, N20, [N35](n35-logins-that-wait.md), [N37](n37-amounts-fade-off-time.md), N38 | Fixed in part. The README has the rest. N19 is in the files of J23 and J30, N20 in J11's, and N38 in N35's. |
| [J40](j40-shards-for-a-starved-node.md) | A starved node gets no more shards. The recorded seed was not run. |
| [N3](n3-dead-tap-holds-alerts.md) | The loss is fixed. The delay has no fix. |
| [N24](n24-skipped-updates.md), [N25](n25-what-no-replica-can-know.md) | Fixed in part. The files argue why the rest has no fix. |
| J18, [J27](j27-ssh-miscounts.md), [J35](j35-what-0.1.0-never-stored.md), N11, N12, N13, [N16](n16-second-taps-file.md), N23, [N26](n26-restart-beside-a-dead-keeper.md) | Open, with an argument that there is no fix, and no attempt. That for J18 and N11 to N13 is in K21's file. |
| [J39](j39-late-at-the-onset-of-an-overload.md), N32 | Open, and later than in 0.4.0, as the price of K15. |
| [J9](j9-floods-blind-the-cluster.md), J50, N15 | Open, with a script. The status and `--memory` are mended. |
| [J1](j1-takeovers-amid-equal-frames.md), [J10](j10-forged-handshakes-pass-for-sampling.md), [J19, J20](j19-keepers-clocks-and-taps.md), [J22](j22-few-hidden-frames.md), [J33](j33-crash-at-the-start-of-an-outage.md), [J41](j41-slow-node-through-an-election.md) | Fixed in part, but for J20. Each file says what is left, and why. |
| [K45 to K52](k45-to-k52-console-and-search.md) | Fixed. K50's "all three are down" was not reproduced. |
| N2, N4, N5, N6, N7, N9, N10, N14, N17, N30 | Each has a script that shows the row or its main case. Some went with the rows above, and `open.txt` has the rest. |
| N8, N31, N34, N39 | Open, and shown in part. What is not shown of N39 has the same frames as honest traffic. |
| J28 | All six cases were built and named. An attack sends the same frames up to the alert, so there is no test. |
| J8 | Not reproduced in eight takeovers amid drops. |
| [J2, J47, J51, J53](limits-shown-at-a-small-size.md) | Open, with a test at a small size. |
| J38, J43, J44, J46, J48, N33, N40 | Open, with no test: they need more scale or other hardware. |
| [J42, N1](j42-j45-j49-n1-n28-last-rows.md) | Open, each with a test. J42's needs a quiet machine. |
| [J45, J49, N28](j42-j45-j49-n1-n28-last-rows.md) | Not reproduced. The file says which parts were not run. |

Later checks found more. [Those that are open](open-finds.md) share a file. These have their own, and are fixed unless it says otherwise:

- [A cluster refused every new name after 4,096](a-cluster-took-only-4096-sources.md)
- [A file lost its place in its folder](a-files-place-in-its-folder.md)
- [A receipt's closed pipe made a failed ingest exit with 0](any-closed-pipe-was-success.md)
- [With a `mark`, the API took a `from` past the log's end](api-checked-one-of-two.md)
- [A pipe that had run out of credit passed for idle](blocked-pipe-passed-for-idle.md)
- [In an upgrade the old ingress and its successor both left](both-ingresses-left-in-an-upgrade.md)
- [Cases of live taps failed beside others](cases-that-delay-each-other.md)
- [The console kept undone alerts after a restore](console-outlives-a-restore.md)
- [A dialog's close undid the next opening](dialog-closes-its-successor.md)
- [Waiting commands were searched at each omitted part](waiting-commands-were-searched-at-each-segment.md)
- [A crash in an outage withheld a scan of seconds before](crash-dated-its-blind-spot-early.md)
- [A definition with the name of a new field barred the upgrade](definition-barred-the-upgrade.md)
- [Detours made a tap resend its batches until its uplink was clogged](detours-clog-a-narrow-uplink.md)
- [`rules apply --dry-run` showed no change in a template](dry-run-hid-shared-parts.md)
- [A huge flow that has ended puts off refusals](ended-flow-puts-off-refusals.md), which is open
- [A follower with a relative `--since` skipped alerts at an upgrade](follower-reads-its-start-anew.md)
- [Emptied founders overlooked the founders that had the data](founders-that-hold-no-control.md)
- [Held segments were sorted several times for each new one](held-segments-were-sorted-in-vain.md)
- [A keeper without its key changed its data folder](keyless-keeper-tidied-its-folder.md)
- [Taps that waited for an absent one filled the keepers' disks](waiting-taps-fill-the-disks.md)
- [A connection on the ports of a half-closed one goes unread](reused-ports-went-unread.md)
- [A pattern with a high byte in plain quotes never matched](high-byte-in-a-pattern.md)
- [A killed ingest dropped what it had read from a pipe](killed-pipe.md)
- [A restore of wider rules refuses a tap's spool](restore-of-wider-rules.md)
- [`seine restart` waits for the hung keeper that it is to restart](restart-of-a-hung-keeper.md), which is open
- [A sentence compared a capped count](sentence-compared-a-capped-count.md)
- [An ignored SYN before the real one hides a connection](ignored-syn-hides-a-connection.md)
- [An idle session on a high port escapes its pattern](idle-session-escapes-its-pattern.md)
- [Bytes that are held at the input's end are never read](held-bytes-at-the-inputs-end.md)
- [One byte beyond the window hides a stream from patterns](far-byte-hides-patterns.md)
- [A successor that fails at its start leaves the source open](failed-successor-leaves-the-source-open.md), which is open
- [A kill could empty the copy of a keeper's map](kill-empties-the-maps-copy.md)
- [An election ends the warnings about a file that has been read](election-ends-the-warnings-of-a-file.md)
- [A stopped writer left before its partial chunks were in](a-writer-leaves-before-its-partial-chunks.md)
- [An idle tap missed a full spool disk](an-idle-tap-misses-a-full-disk.md)
- [One test's cluster could take the port of another's stopped node](tests-took-each-others-ports.md)
- [The model of files waited for ever for a seal](seal-overtook-a-killed-run.md)
- [Scripts that show bugs raced with their own set-up](scripts-raced-with-their-set-up.md)
- [`keepers remove` hung if the keepers that stay had synced slowly](leaver-waits-for-a-fast-heir.md)
- [A lone tap that was restarted during an election lost its first frames](lone-tap-restarted-at-an-election.md)
- [One long alert barred the forwarder from its own file](long-alert-barred-the-forwarder.md)
- [A pipe whose clock stepped held all alerts, or was refused under a green status](pipe-whose-clock-steps.md)
- [A number that was set for a prefix was ignored where a constant is needed](prefix-setting-was-ignored.md)
- [A ring that had lost its oldest file could not be replayed with its receipt](receipt-of-a-pruned-ring.md)
- [A removed founder misleads a keeper with an empty disk](removed-founder-misled-an-empty-keeper.md), which is open
- [`seine restart` moved the API, the console and the metrics](restart-moved-the-http-ports.md)
- [Taps that were started again in turn hold all alerts](restarted-taps-passed-for-an-outage.md), which is open
- [The seeds that failed in the final check of 0.5.0](failing-seeds-of-0.5.0.md), which are open
- [Those of 0.6.0](failing-seeds-of-0.6.0.md), most of which are open
- [A dead standby went back on the roster](dead-standby-rejoins-the-roster.md)
- [The last frame of an ingress that had ended counted twice](last-frame-of-a-capture-counted-twice.md)
- [Small untruths about folders and rules](small-untruths-about-folders-and-rules.md)
- [Under `--sort`, a leap that its capture came back from moved time](sorted-leap-moves-time.md)
- [One interface passed for another mirror, and `any` was never down](an-interface-passed-for-another-mirror.md)
- [`-i any` died at its start, and never counted hidden frames](any-start-and-hidden-frames.md)
- [One deleted interface stopped a process's other taps at its next start](deleted-interface-stops-the-other-taps.md)
- [Each ended file stayed in the keepers' memory](ended-files-fill-the-keepers.md)
- [The VLAN in an ERSPAN header was no zone](erspan-vlan.md)
- [A damaged byte in a small file kept a keeper from starting](flipped-byte-stops-a-keeper.md)
- [One flipped bit in a spool cost many sound chunks](flipped-length-in-a-spool.md)
- [A folder that was being rotated or compressed lost whole files](folders-that-change-lose-files.md)
- [A forwarder that had yet to write a line skipped alerts after a restore](forwarder-with-from-after-a-restore.md)
- [A takeover gave up frames that an ingress still held](frames-given-up-while-another-held-them.md)
- [One word in an FTP refusal hid all guessing](ftp-wording-hid-guessing.md)
- [An overload of all worker nodes got a straggler's grace](grace-for-a-passing-straggler.md)
- [A rules folder's hidden files were read](hidden-rule-files.md)
- [A seed pointed for ever at a dead keeper](hints-at-a-dead-keeper.md)
- [Ingress ignored `flow.fragments`](ingress-ignored-the-limit-on-fragments.md)
- [An ingress that started in an outage lost the frames that other rules read](ingress-in-an-outage-guessed-the-rules.md)
- [Frames that a slow clock had dated were taken again from a standby](misdated-boot-counted-twice.md)
- [Commands that changed a local cluster's keepers at once got in each other's way](keeper-commands-at-once.md)
- [A keeper that moved twice hung `keepers wait`](keeper-moved-twice.md)
- [A leader that could not reach the next group kept its lead](leader-cut-from-another-group.md)
- [A long list makes each change of rules stall alerts](long-list-stalls-a-change-of-rules.md)
- [A local cluster could not be restored once a keeper had been replaced](local-restore-lacks-a-keeper.md)
- [With one replica, control was not found at a new address](lone-control-moves.md)
- [One missing segment cost the logins of the next 5 s](missing-segment-hides-later-logins.md)
- [A route that moved to another clock let in a refused user](route-to-another-clock.md)
- [A second login to Redis shifted the verdicts](redis-second-login.md)
- [The model of flows disagreed on seed 7267](model-kept-nanoseconds.md)
- [One missed segment dropped the logins that waited behind it](new-start-drops-waiting-bytes.md)
- [A grant from the old authority made the old storage key the newest](old-key-takes-over.md)
- [One answer hid a burst of a domain flood](one-answer-hid-a-domain-flood.md)
- [Hundreds of patterns made each change of rules cost frames](patterns-built-everywhere.md)
- [A leader that kept pausing set the taps' clocks back](paused-leader-sets-time-back.md)
- [Two mechanisms of POP3 under TLS passed for one](pop3-mechanisms-looked-alike.md)
- [`seine up` failed when process ids came again](process-ids-repeat.md)
- [A quiet link's last frame was lost for good](quiet-files-last-frame.md)
- [A rebuild stuck to a spare that was cut off in mid-copy](rebuild-sticks-to-a-cut-spare.md)
- [A reload after a tap was renamed counted every frame twice](reload-with-a-renamed-tap.md)
- [A reloaded ingress left at any stall of 4 s](reloaded-ingress-leaves-at-a-stall.md)
- [A reload could strand a tap, or count its frames twice](reloads-that-strand-a-tap.md)
- [A running node took a renewal that could not work](renewal-with-another-role.md)
- [`seine restart` started no keeper when two of three were down](restart-without-a-quorum.md)
- [A copy that was put over the present folders stopped all alerts](restore-over-later-files.md)
- [The forwarder did not know files that keep their extension](rotation-that-keeps-the-extension.md)
- [A route that moved to another tap and back hid logins](route-that-moves-back.md)
- [`seine seal` reported a failure though it had worked](seal-beside-a-successor.md)
- [Settings that were accepted and not followed](settings-that-were-not-followed.md)
- [Any error took back a search for SIP extensions](sip-error-took-back-a-search.md)
- [An exchange whose calls were redirected was named](sip-redirected-calls-named.md)
- [A phone that renewed its subscriptions together was named](sip-renewals-named.md)
- [A spool's note outlived the restore that it told of](note-outlives-its-restore.md)
- [The cluster's time leapt at an election](time-leaps-at-an-election.md)
- [A gap before a disowned chunk is in no list](gap-before-a-disowned-chunk.md)
- [A slow clock threw the cluster's time ahead](slow-clock-throws-time-ahead.md)
- [`slow_scan` forgets a miss that stays alone for a minute (left)](slow-scan-forgets-a-lone-miss.md)
- [A slow disk's syncs counted twice](slow-syncs-count-twice.md)
- [With a `batch_ms` of under 4, a live tap never kept up](small-batches-outran-a-tap.md)
- [A burst of communities behind a good poll was missed](snmp-burst-behind-a-poll.md)
- [One stale community named a poller](snmp-stale-community-named.md)
- [Under `--sort`, wild stamps barred a growing file](sorted-wild-stamps-bar-a-growing-file.md)
- [A standby took a tap that had only just started](standby-takes-a-starting-tap.md)
- [A starved keeper went on leading](starved-keeper.md)
- [An ingress that was stopped in an outage emptied the receipt](stop-in-an-outage-emptied-the-receipt.md)
- [A worker node that stopped just after it had joined kept a shard](stopping-worker-keeps-a-shard.md)
- [A standby that was stopped while the writer was cut off ended the source](stopped-standby-ends-the-source.md)
- [A writer whose link was down passed frames that its standby held](link-down-passes-a-standby.md)
- [A seal that was sent again could end the successor](seal-sent-again-ends-the-successor.md)
- [Slow syncs at the keepers' start misdated a tap](slow-syncs-misdate-a-tap.md)
- [A worker node that stutters kept its shards](stuttering-worker.md)
- [`subject` held the record's escapes](subject-was-escaped-twice.md)
- [A live ingress took an outage of control for wrong clocks](tap-took-an-outage-for-wrong-clocks.md)
- [A new leader of control took repeated watches for fresh ones, and set time back](repeated-watches-set-time-back.md)
- [An ingress that restarts in an outage loses frames if the keepers' clocks are behind packet time](slow-clocks-and-a-restarted-ingress.md)
- [The simulator did not allow for a gap whose frames are counted later](late-frames-of-an-unprovable-gap.md)
- [Tight disks refused a file with `--shed`](tight-disks-shed-a-file.md)
- [A revoked token got its long poll's alerts, and tokens from a pipe ended after a second](tokens-in-a-poll-or-a-pipe.md)
- [A checker took a true miss for a false one](try-that-a-refusal-lets-in.md)
- [Bad sectors on two disks stopped a group for good](two-bad-sectors.md)
- [Two forwarders could write one file through a link](two-forwarders-through-a-link.md)
- [Two histories of one cluster mixed their logs](two-histories-mix.md)
- [Two keepers of one name committed two histories](two-keepers-of-one-name.md)
- [Typos in other connections excused guesses in this one](typos-of-other-connections.md)
- [An upgrade in mid-attack lost alerts that both builds raise](upgrade-swallowed-alerts-in-its-replay.md)
- [An upgrade waited for a spare that held nothing](upgrade-waits-for-a-spare.md)
- [An upgrade killed all nodes before it found a key missing](upgrade-without-a-key.md)
- [Verdicts that were put off never came, or came too soon](verdicts-that-were-put-off.md)
- [A flood that was spread over resolvers](flood-spread-over-resolvers.md)
- [All alerts waited for a writer that could never return](waits-for-writers-that-are-gone.md)

## What the fixes cost
`seine bench -r gen:seed=N,rate=2M,seconds=20,taps=4`, and 15 s of the same with `--pace max`, on 32 idle cores of an AMD EPYC. b38856c and 15da642 ran in
turn, with a fresh seed each time. Nothing was refused, and all alerts equalled the reference's. The source is generated in the ingress, whose figure includes that.

| ns a packet, three runs | 0.4.0 | With the fixes |
|---|---|---|
| Paced, all | 482, 477, 461 | 490, 532, 465 |
| Paced, keepers | 72, 73, 67 | 96, 108, 94 |
| Paced, slowest alert in s | 0.29, 0.29, 0.29 | 0.29, 0.31, 0.29 |
| Full speed, all | 369, 448, 324 | 422, 436, 390 |
| Full speed, keepers | 53, 51, 41 | 92, 78, 68 |
| Full speed, Mpps | 14.1, 11.1, 16.0 | 13.0, 11.9, 14.1 |

Keepers take a third to a half more CPU. The likely causes are the [second sync](j7-torn-sectors-and-empty-founders.md) and the [check of a file's
batches](j16-malformed-batches.md), which were not timed apart here. Live taps were not timed.

720b750, with the fixes to thinning, shedding and files, then ran in turn with b38856c on the same kind of machine: 15 s paced at 2 Mpps, also with `,carrier`. Nothing was refused, and all alerts were equal.

| ns a packet, three runs | 0.4.0 | 720b750 |
|---|---|---|
| Default mix, all | 506, 521, 516 | 645, 576, 539 |
| Default mix, keepers | 79, 79, 78 | 152, 138, 127 |
| Default mix, slowest alert in s | 0.30 | 0.44, 0.37, 0.32 |
| Carrier, all | 1,037, 1,134, 1,112 | 1,690, 1,442, 1,517 |
| Carrier, ingress | 658, 736, 703 | 1,060, 904, 962 |
| Carrier, keepers | 171, 164, 173 | 325, 264, 273 |
| Carrier, workers | 207, 234, 236 | 305, 274, 282 |
| Carrier, journal bytes a packet | 15.9 | 21.4 |
| Carrier, slowest alert in s | 0.39 to 0.41 | 0.44 to 0.59 |

8f296021, with the fixes to rosters, relays and verdicts, ran in the same way, on a fresh machine of 32 cores. Nothing was refused, and all alerts were equal.

| ns a packet, three runs | 0.4.0 | 8f296021 |
|---|---|---|
| Default mix, all | 484, 466, 521 | 586, 612, 567 |
| Default mix, ingress | 323, 309, 356 | 342, 371, 339 |
| Default mix, keepers | 75, 72, 75 | 149, 144, 135 |
| Default mix, workers | 86, 84, 90 | 95, 97, 93 |
| Default mix, slowest alert in s | 0.30 to 0.31 | 0.30 to 0.32 |
| Carrier, all | 1,125, 1,030, 1,202 | 1,800, 1,590, 1,461 |
| Carrier, ingress | 713, 667, 786 | 1,134, 1,001, 901 |
| Carrier, keepers | 181, 154, 178 | 342, 286, 280 |
| Carrier, workers | 231, 209, 238 | 323, 304, 281 |
| Carrier, slowest alert in s | 0.40 to 0.41 | 0.44 to 0.48 |

5982db29 was timed on a live tap, in turn with b38856c on such a machine: `seine bench live -r gen:seed=N,rate=1M,seconds=10,ipv6=0,uneven=0 --age 3 --rounds 1`, also with `,carrier`.
No frame was lost or late, and the slowest alert took 0.31 to 0.37 s. So short a run does not age the state, and the causes were not timed apart.

| ns a packet, three runs | 0.4.0 | 5982db29 |
|---|---|---|
| Default mix, ingress | 195, 193, 196 | 233, 207, 238 |
| Default mix, keepers | 99, 83, 87 | 138, 121, 146 |
| Default mix, workers | 87, 84, 83 | 100, 87, 107 |
| Default mix, capture, which is a noisy difference | 529, 144, 108 | 409, -76, 216 |
| Carrier, ingress | 231, 226, 207 | 583, 510, 580 |
| Carrier, keepers | 165, 158, 147 | 240, 218, 255 |
| Carrier, workers | 205, 194, 187 | 297, 259, 299 |
| Carrier, capture | 232, 245, 133 | 257, 97, 371 |

1e7ec119 gave [the figures of 0.5.0](../../docs/performance.md); the few fixes after it were not timed. It ran in turn with b38856c, three rounds each with no warm-up, on a fresh machine: 32 cores of an AMD EPYC, 125 GiB, Linux 6.18.44 and ext4.
Each was built with `cargo build --release --locked -p seine`. A round was these five runs, and all 30 are below. None lost or refused a frame, was late, or differed from the reference.

    seine bench live -r gen:seed=N,rate=1M,seconds=30,ipv6=0,uneven=0 --age 20 --rounds 1    # then with ,carrier
    seine bench -r gen:seed=N,rate=2M,seconds=10,taps=4                                      # then with ,carrier
    seine bench -r gen:seed=N,rate=2M,seconds=15,taps=4 --pace max

The machine's CPUs waited 0.14 to 0.22 s a round for the host's, but 16 s in 1e7ec119's third. That round's last three runs are the worst, the reference's cost included, and they are in the published ranges.
Costs are ns a packet. The live runs were sent at 0.996 to 1.000 Mpps.

| Live | Commit | Seed | Machine | All | Capture | Ingress | Keepers | Workers | Alerts | Median, slowest in s |
|---|---|---|---|---|---|---|---|---|---|---|
| Default | 0.4.0 | 3000046629 | 598 | 530 | 131 | 221 | 90 | 88 | 675 | 0.14, 0.33 |
| Default | 1e7ec119 | 956755470 | 873 | 750 | 282 | 246 | 125 | 97 | 674 | 0.15, 0.34 |
| Default | 0.4.0 | 1652624507 | 758 | 687 | 331 | 199 | 79 | 78 | 676 | 0.15, 0.33 |
| Default | 1e7ec119 | 2299520959 | 1,159 | 876 | 426 | 224 | 130 | 96 | 677 | 0.15, 0.31 |
| Default | 0.4.0 | 543493436 | 775 | 703 | 362 | 189 | 73 | 79 | 675 | 0.14, 0.33 |
| Default | 1e7ec119 | 3894127548 | 713 | 610 | 167 | 228 | 124 | 91 | 673 | 0.15, 0.33 |
| Carrier | 0.4.0 | 1453960257 | 1,109 | 999 | 391 | 242 | 166 | 200 | 674 | 0.17, 0.36 |
| Carrier | 1e7ec119 | 1688375501 | 1,579 | 1,418 | 428 | 517 | 211 | 262 | 673 | 0.18, 0.33 |
| Carrier | 0.4.0 | 2077455446 | 963 | 879 | 292 | 237 | 158 | 192 | 678 | 0.17, 0.29 |
| Carrier | 1e7ec119 | 1870336909 | 1,241 | 1,123 | 223 | 447 | 204 | 249 | 677 | 0.18, 0.35 |
| Carrier | 0.4.0 | 952081751 | 747 | 700 | 177 | 217 | 136 | 170 | 674 | 0.17, 0.33 |
| Carrier | 1e7ec119 | 3995701903 | 1,511 | 1,330 | 321 | 505 | 228 | 275 | 674 | 0.18, 0.31 |

| Generated | Commit | Seed | Mpps | All | Ingress | Keepers | Workers | Reference | Journal bytes a packet | Bytes a flow | Alerts | Median, slowest in s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Default | 0.4.0 | 2505752405 | 2.0 | 495.3 | 324.8 | 79.3 | 91.2 | 294.0 | 6.5 | 208 | 282 | 0.180, 0.294 |
| Default | 1e7ec119 | 2901607464 | 1.9 | 593.9 | 354.8 | 144.4 | 94.6 | 341.2 | 6.6 | 210 | 282 | 0.183, 0.319 |
| Default | 0.4.0 | 2424477079 | 2.0 | 497.5 | 330.1 | 77.4 | 89.9 | 323.7 | 6.7 | 207 | 283 | 0.186, 0.298 |
| Default | 1e7ec119 | 1172319086 | 2.0 | 506.9 | 301.3 | 123.4 | 82.3 | 304.7 | 6.6 | 213 | 284 | 0.163, 0.293 |
| Default | 0.4.0 | 2673614636 | 2.0 | 452.8 | 300.5 | 68.9 | 83.4 | 283.5 | 6.5 | 193 | 284 | 0.172, 0.286 |
| Default | 1e7ec119 | 3490155992 | 1.9 | 663.6 | 380.0 | 176.0 | 107.6 | 509.4 | 6.6 | 233 | 283 | 0.204, 0.393 |
| Carrier | 0.4.0 | 4067042595 | 1.9 | 1,090.8 | 691.0 | 169.1 | 230.7 | 842.4 | 15.9 | 146 | 286 | 0.254, 0.401 |
| Carrier | 1e7ec119 | 3165497077 | 1.9 | 1,541.8 | 948.7 | 289.1 | 304.0 | 838.9 | 21.7 | 153 | 285 | 0.309, 0.486 |
| Carrier | 0.4.0 | 23519647 | 1.9 | 1,067.3 | 683.8 | 160.0 | 223.6 | 864.0 | 15.9 | 143 | 285 | 0.265, 0.404 |
| Carrier | 1e7ec119 | 3493165448 | 1.9 | 1,291.7 | 777.5 | 249.4 | 264.8 | 773.4 | 21.8 | 152 | 285 | 0.265, 0.457 |
| Carrier | 0.4.0 | 3980563405 | 2.0 | 1,014.4 | 643.0 | 159.9 | 211.5 | 829.2 | 15.9 | 143 | 285 | 0.234, 0.375 |
| Carrier | 1e7ec119 | 2374121291 | 1.9 | 1,991.9 | 1,187.0 | 417.3 | 387.6 | 1,419.3 | 21.8 | 150 | 283 | 0.375, 0.511 |
| Full speed | 0.4.0 | 2496164944 | 12.4 | 387.1 | 267.3 | 46.3 | 73.5 | 326.4 | 6.2 | 178 | 383 | |
| Full speed | 1e7ec119 | 1268597250 | 12.4 | 441.8 | 271.5 | 90.5 | 79.8 | 322.8 | 6.7 | 199 | 381 | |
| Full speed | 0.4.0 | 135155227 | 12.0 | 413.6 | 285.0 | 51.0 | 77.6 | 277.3 | 6.2 | 183 | 381 | |
| Full speed | 1e7ec119 | 2412143175 | 12.9 | 447.4 | 271.7 | 93.0 | 82.7 | 322.6 | 6.4 | 197 | 383 | |
| Full speed | 0.4.0 | 2400682980 | 14.7 | 377.9 | 245.5 | 52.6 | 79.9 | 393.4 | 6.2 | 182 | 386 | |
| Full speed | 1e7ec119 | 117244111 | 8.7 | 621.2 | 401.4 | 122.9 | 96.9 | 500.6 | 6.4 | 191 | 381 | |

By the medians, ingress, keepers and workers together take 26% more on a live tap, and 69% more on the carrier's mix. Paced, they take 20% and 44% more, and at full speed 16%. The causes were not timed apart.
Suricata, files, the real mix, 0.3 Mpps, an age of 300 s, the keepers' writes and one interface's top rate were not measured again, so the manual no longer gives them. [0.4.0's runs](../roofline-command.md#the-runs-behind-040s-figures) remain,
and `git show b38856c:docs/performance.md` is its page.

## The package under systemd
systemd 252 ran the Debian package in a container, with the shipped units, copied for six keepers. A live tap carried 2,000 frames a second for 330 s. The
ingress was reloaded, the cluster grew from three keepers to six, and the alert log's three holders were killed for 90 s. Before [K1](k1-groups-founded-twice.md)'s
fix the log ended with 0 of 420 alerts. On e8cf54c it had the reference's 422, `eve.json` equalled it, and no unit had restarted.

## Records under random faults
`testing/bugs/load/load.py` held in 13 of 14 runs on 0.4.0, and in 4 of 7 on 09d71cd, on four cores of a busy machine. Every failure was of frames refused as
`overload` (seeds 96101, 96103 and 96104), which looks like K15. Whether the fixes made that more likely was not measured.
With K15 mended, 96101 and 96104 each held once, and 96103 was not run again.

## The package in an emulated machine
Debian 12 under QEMU's emulation ran the package with systemd 252, one keeper and a tap of 30 frames a second, at 79953ad9. The steps were 0.6.0's package, the new one over it, a reload, `seine drain --with`, the keeper's restart,
a restart of the ingress, SIGKILL, a reload, SIGKILL again, a stop, a removal, and a new install with `seine keepers found`.

Of 4,230 frames, 4,160 were accepted. The other 70 passed during the plain restart, and were counted. The upgrade and both kills lost none, and no holder was left after the stop.
The one fault was that an install after a removal printed the steps of an upgrade. The packaged manual had 64 dead links of 450, and now has none.

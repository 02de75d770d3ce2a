# The limits, read again
[The table of known bugs](known-bugs-of-6cdc6deb.md) and [the limits](../docs/limits.md) call some faults impossible to fix, or no bug. A model that wrote none of those arguments
read them at e8d4f5f9, and tried to refute each.

A row **stands** if two cases that need different answers still look the same. It is **no bug** if it breaks no promise. It is **refuted** if the cases can be told apart, or if one answer suits both.
Five are refuted: X19 and X24 in part, and the three on syslog.

"Ran" marks one run of build 0.6.0+1976fd053689d67f. All else comes from reading: the code for the forwarder, logins and `domain_flood`, and the docs, journal and tests for keepers, taps and TLS. No design was built.

| Row | The two cases | Tried, to tell them apart | Verdict |
|---|---|---|---|
| J3: most disks are old or damaged | Disks that lost an entry, and disks that never had it | Witnesses outside the group: memos, readers' marks, running ingresses. They can show a loss, but none need exist, and none need hold the data. | **Stands** |
| J4: most keys are lost, or `presume-lost` beside a bad disk | The owner with no key, and a thief. An old disk, and an intact one. | `seine grant` derives a key again, so the authority must be lost too. Only the absent keeper can expose the old disk. | **Stands** |
| J5: credentials are trusted | A node, and a thief with its credential | Looked for a promise. The brief names crashes, pauses and partitions, but no lies. No role is said to be tied to a source. A change of authority revokes. | **No bug** |
| J6: a backup is not encrypted | None | Encryption is promised for what keepers and spools store. A backup is promised only to be its owner's to read. | **No bug** |
| J7: a checkpoint is stored bad, or loads and is wrong | A wrong state, and the right state of other packets | An older checkpoint with its packets only puts the loss off by one checkpoint. A second worker would repeat a bug of the code. | **Stands** |
| J8: no quorum, or a second fault during a catch-up | A dead majority, and one that is cut off and goes on | Counting the keeper that catches up. It lacks earlier entries, so two of three replicas are at fault, and only one is promised. | **No bug** |
| J9, X1: saved alerts wait for a dead tap, standby or ingest | A dead machine, and one that is cut off and holds frames | A reset proves that a process died, but not that its spool is empty. A lease would bound the wait, but lose a cut tap's frames. A file's unread frames still exist. | **Stands** |
| J13: 0.4.0 founded a group twice | None: two histories gave the same offsets to different alerts | Where the first copies were deleted, nothing is left. [Some may remain](bugs/k1-groups-founded-twice.md), so "no disk has the data" says too much. But a merge would change offsets that readers have seen. | **Stands** |
| X5: a boot within an outage | A clock that is 5 s slow, and a right one 5 s earlier | The next boot's offset need not be this one's. TCP timestamps, and other taps' halves of a flow, date only some traffic. A standby is [already used](bugs/misdated-boot-counted-twice.md). | **Stands** |
| X6: the answers' link is down | Lost answers, and none | Counting tries that had waited 0.3 s names the clients of slow servers. A ping or a datagram has no follow-up that would show an answer. | **Stands** |
| X8: a full ring or spool, or no ingress | An attack among the lost frames, and none | Any choice of frames to keep is finite, and an attack can lie in the rest. The brief allows counted refusals. Which frames go first is J23, which this does not settle. | **Stands** |
| X11: the earliest mirror is late | A late mirror, and late traffic | Another tap can show the delay, but not the frames that have yet to come. A standby that is sooner is J76, which this does not settle. | **Stands** |
| X19: an upgrade from 0.1.0 | A flow that has a stored number, and one that has another | Ran the rule of `upgrade-from-0.1.0-splits-a-flow.py` on one flow, stopped 0.1.0 amid it, and went on with each build. 0.1.0 raised no alert, and the new build a false one. So the disks hold enough here. | **Refuted** for the double count. While it replays batches of 0.1.0, a shard should number new flows from the old counter, as 0.1.0 does. That is exact unless the checkpoint has [unnamed flows](flow-identity.md). For those, and for the user that was never shipped, it stands. |
| X20: a killed write whose file goes | A kill before the write, and one after it | A hard link shows the write, but not whether a compression had already read the file's end. To trust it could lose lines. | **No bug:** the repeat is promised where the forwarder cannot know |
| X21: `noatime` and a copy out of sight | A copy before the last lines, and one after them | Saving "watched and unread up to here". Tried on a file: inotify showed a read by `cp`, but none through `mmap`. So no event does not prove no copy, and that design could lose lines. | **No bug,** by the same promise |
| X22: state, file and attribute are lost | A dated rotation, and an export | A position in the cluster would tell, but a reader's credential may change nothing there. A note in `--dir` narrows it, but can be lost with the rest. | **No bug,** by the same promise |
| X23: a false login after a gap | One request in the hole, and two | The hole's length does not give their number. A reply's ACK does not either, once the server has received the next request. | **Stands** |
| X24: a success between two gaps | A guess was let in, or a public page was | FTP's 230 and SMTP's 235 answer only a login, so there the second case does not exist. Ran four pipelined FTP tries of one user, the last right. With a segment missed before the 230, or after it, `login_succeeded` came. With both, it did not. | **Refuted** for `Answer::LoginAccepted`. `Ledger::start_over` and `drop_earlier` should keep such a success, and the flow report it with no password. It gets a user only if no missed command can have named another. For HTTP and POP3 it stands. |
| X28: a slow domain | Answers that will come, and answers that will not | Waiting 5 s, as the rule does while names keep coming. After a burst's last name, that would break the 2 s. A domain need have no history. | **Stands** |
| X29: other commands under TLS | A refusal and errors, and a login and a poll | In the test, the first exchange's sizes come four times, which could be counted. A guesser that pads its tries, or makes one in a session, shows no such sign. | **Stands** |
| A syslog peer never closes | One that reads all, and one that is frozen | One answer suits both: go on sending. Ran a reader that never closes. It got 201 alerts, but a later one had not come a minute after, and nothing was logged. By `Connection::patience`, the wait grows to 8,480 s, and nothing past `Room`'s 64 MiB is ever sent. | **Refuted.** Keep a place for sending apart from the saved position. After an unanswered end, keep the next connection open and write each new alert to it. Confirm nothing, and read the log again from the saved position if it breaks. The price is a longer repeat. |
| A syslog peer always hangs up first | One that stores what it read, and a proxy with no server | Neither can confirm, but neither needs the same alerts each time. Ran one that hangs up after 20 alerts or 2 s. In 75 s and 27 connections it got 372 messages, and only 20 of the 202 alerts. | **Refuted.** With that second place, go on after a batch that was acknowledged whole and closed in good order. Go back to the saved position at the log's end, or once an end is answered, and confirm only from there. The price is that a proxy's returning server may see later alerts first. |
| A proxy's timer is under 3 s | A proxy with a frozen server, and a receiver that closes as late | If they look alike, both should get a repeat, but both are believed. Ran HAProxy with `client-fin` and `server-fin` of 2 s before a server that never reads. The position passed all 202 alerts, with no warning. They also differ in volume: that proxy stalled after 7.5 MB, while a reader took all 64 MiB. | **Refuted.** Remove `lingers` from `Syslog::end`, and treat a peer that always closes late as one that never closes. A timer within `PROMPT`, 250 ms, still passes for an answer. |

## The arguments up to c2e871d5
A model that wrote none of these arguments read them, with the docs and parts of the code. It ran nothing, and built no design.
Three are refuted, and three more claim too much. [The table of known bugs](known-bugs-of-6cdc6deb.md) now has five of them as open, and J84 as a breach of the delay.

| Row | Tried | Verdict |
|---|---|---|
| [J16](bugs/rows-on-frames-that-need-no-change.md): a writer dies at an upgrade from before 0.5.0 | Looked for the limit "only from 0.5.0". [The manual](../docs/upgrading.md) promises that no frame is lost, excepts only 0.1.0, and has steps for a live upgrade from 0.4.0 and earlier. | **Refuted.** It is an open bug. |
| [J84](bugs/hosts-that-look-alike.md): a success after a gap takes 21 to 41 s | [The delay](../docs/guarantees.md#the-delay) is 2 s, of which a verdict may take one. The argument shows why the wait is needed, not that it is promised. | **Refuted** as no bug. It stands as a limit, which the guarantees should list. |
| [J1](bugs/second-cluster-spoils-the-first.md): a second cluster within the permit's hour | Within that hour too, the authority's folder knows the later keepers, and the documented start runs `seine status` there. | **Refuted** as a limit: it is a choice. With no permit, only an old copy of that folder is left. The price is that a start with no operator's command waits. |
| [J24](bugs/starved-worker-makes-alerts-late.md): an overload that is no flood costs alerts | Some traffic must go, but whole groups of pairs need not. Where long encrypted flows are the load, refusing their rest first would keep scans and logins. [That was not built](refusing-at-the-head.md). | **Too wide.** It stands only if the frames that rules need are themselves too many. |
| J52: an anonymous login behind a missed USER | The hole is the same, but the replies need not be. Many servers say "anonymous" or "guest" in their 331 or 230, and the client does not choose those words. | **Too wide.** It stands for a server whose replies are the same for all. |
| [A swapped UDP request and answer](bugs/listed-scanner-on-a-service-port-gets-its-target-named.md) | The argument covers protocols that Seine does not read. It reads DNS, SIP and SNMP. An echo can pass for their request, but has no response of its own. | **Too wide.** Those three are open, and it stands for the rest. |
| J55: junk with an old timestamp or MD5 | "In no packet" says too much: a handshake shows whether either option is in use. But the promise is an anomaly. | **No bug,** for that reason alone |
| J52: 30 people who mistype | Successes among the refusals could tell, but none need come before the alert is due. | **Stands** for that order. Other orders are not argued. |
| J48, the rest of J52, J50's one try, J51, J54, J56, J53's resolver, X25, X27, X31, J44 | Looked for a sign that the attacker cannot choose. A resolver's share of answers is none, since one whose uplink is down has no answers either. | **Stand** |
| J58's SRv6, [L33's GRE keys](bugs/small-leads-on-kept-data.md) | Other flows of the tunnel can hint, but need not exist. Only a setting could tell. | **Stand** |
| [X3, X4, J30](bugs/takeover-amid-equal-frames-loses.md): gaps with no count | The new counter is an upper bound only if its link was up all through the gap. The link's speed gives one too, but it is too large to be of use. | **Stand** |
| [X2, X12](bugs/tap-that-joins-late-loses-its-spool.md): a source that was never heard | Taking its frames late would change saved alerts. | **Stand** |
| [X7](bugs/lost-answers-name-honest-host.md): a silent mirror, or two two-way taps | To withhold misses whenever a tap is quiet or away suits one case, but hides the other's scans. | **Stands** |
| X9: a busy card | A driver's own count of drops, which the argument names itself. | **Stands** only for cards without one |
| X13, X14, X16, and pipes that hold frames or have died | A file's name and times are lost in a copy. A closed connection does not show that a spool is empty. | **Stand** |
| [J29](bugs/j30-flood-pushes-out-tunnel-fragments.md): a flood that looks like the tunnel | Sparing senders that have completed datagrams. A forger can complete some too. | **Stands** |
| [J3, J4, J7, J13](bugs/what-cannot-be-kept.md), X18 with no mark | Nothing beyond the table above. A restore and one old disk have the same files. | **Stand** |
| [X17, and an upgrade across machines](bugs/upgrade-beside-a-dead-keeper-stops-all-alerts.md) | A reloaded ingress runs new code first and could warn, but cannot hold a service manager back. | **Stand** |
| [J10](bugs/stalls-that-stay.md), and [J12](bugs/two-keepers-of-one-name.md) with one replica | To skip accepted packets breaks a promise too. A client that reached both copies could name them, but none need. | **Stand** |
| J5, J6, J28, J35, J53's /24, J58's unknown tunnels, J59, J60, J71, J72, J83, J86, L17, L33's layout, L34, [an upgrade that is called off](bugs/release-6cdc6deb-takes-the-new-spool-and-loses-it.md) | Looked for a promise that each breaks. J83's delay is over 15 s, but falls under "too little spare CPU". | **No bug** |
| J46, J49, J57, L8, L19, L30 | These rest on tests that pass, not on an argument. | Not judged |

# Each release's single changes
[The changelog](../CHANGELOG.md) has each release's main changes and upgrade steps. These are the rest, as they were written at the time.

## 0.7.0 (2027-01-10)
### Saved data and upgrades
- An upgrade first holds time until all state is saved, so the new build replays nothing and loses no verdict. `seine down` does the same, unless it has `--no-drain`. New: `seine drain`, and the problems `draining` and `upgrade_undrained`.
- An upgrade that is called off loses no spool: until the switch, a new ingress also writes the format of 0.6.0, which takes up to three times the room.
- A group finds a leader also if its last entries are only on a full disk.
- A writer that dies at the switch loses nothing that the standby's earlier process has.
- A keeper whose full disk has run on another machine no longer vouches for an old disk. One whose journal has filled its disk frees it by itself, with 4 MiB that it holds back.
- A restored cluster starts at its backup's packet time, so nothing is saved or counted twice. The forwarder withdraws the provisional alerts that a restore has dropped.
- Syslog is confirmed only by a prompt close, and is best effort behind a proxy. An HTTP answer that counts rejected records is a failure.
- The status's totals never step back, nor do those of `/api/status` between two keepers. A live tap's are up to one batch older than before.
- A change of rules that a node has not built within 8 s is refused, and the old rules stay.

### Flow history
- Seine can keep [a record of every flow](../docs/history.md), as Parquet files in a folder or a bucket. It is off by default. New: `seine archive`, `seine up --history`, `seine detect --flows`, the roles `archiver` and `historian`, and `seine-archive.service`.
- `seine flows` and `seine hunt` [search it](../docs/searching-history.md), and state how much of the span they cover. Each address in the console links to its host's page, and an incident's flows can be exported as evidence. HTTP tokens need the new right `history` for that.
- Rules get the event `flow_ended`, with a flow's packets, bytes and name.
- New problems, with Prometheus rules: `no_archiver`, `archiver_failing` and `records_given_up`.

### The store
- The keyed partitions' rule state is computed on worker nodes, so it follows the pool, and a keeper's failure costs no replay of it. Give worker nodes the cores that keepers needed for scans and floods. No rule work can start an election any more.
- The store can outgrow the keepers' memory by what the worker nodes have room for.
- Many named scanners cost the keepers half as much. With thousands of them, an incident's attempts can be 10 s older than before.
- A keeper whose machine cannot keep up hands its groups over, and waits ever longer before it leads again. A worker node that loads many shards is no longer taken for dead.
- A cell's image is renewed within a minute while its replay would be long. Incidents get their last attempts when the last source closes.
- A lost worker node's shards are recovered on all nodes at once, also where a spare one takes its place. Provisional alerts give way sooner to a repair that they slow.

### The pool
- A shard's old owner runs it until the new one is level, so no alert waits for a planned move. A machine that is often behind gives its workers to one that has room.
- A pool with a range keeps a worker on a second machine, and names `short_of_workers` if it has only one. New: an example of [an autoscaler](../docs/operations.md#following-the-traffic).
- A worker node is judged by its progress, and not by its cores. A slow one hands its shards over first, and is abandoned only as a last resort. A keeper whose host withholds its time hands its leads over.
- Hundreds of worker nodes that look for a leader no longer keep the keepers from electing one.

### Frames
- A busy tap is read by up to 16 threads, which come at once and go again, and also share a single tunnel or address pair. A light one writes to its spool only what the journal does not take at once.
- A capture's ring outlives its process, so a crash of ingress loses no frame that [a quarter of the ring](../docs/capture.md#a-crash) holds. Each ring has a small process, `seine hold-ring`.
- A takeover cuts in time and subtracts the last 50 ms of frames, so two mirrors need not give frames in one order. A steady lag of up to 2 s is measured. A standby that takes over in its first 2.25 s, on a mirror that is over 50 ms off, lists a gap.
- Where two mirrors differ just before a takeover, as when a queue stalls, it lists a gap. A tap that has yet to send a batch carries the time through an outage.
- A standby sends what the writer's ring dropped or its mirror never gave, on a busy link from a hole of 75 ms on. Of two mirrors that are over 0.25 s apart, the earlier writes.
- A pipe is a file: time passes it only with its frames. A file's frames from the future wait for the present once a cluster has had a tap.
- Packet time takes no step while a tap is open, and no boot is dated by a guess. Receipts list where frames of one nanosecond were parted.
- A tap with room in its spool refuses nothing for the keepers' disks. A worker node in shifts, and taps with little credit, catch up.
- The first fragment of a tunnel's packet is always read, and an overload sheds after reassembly.
- A sparse file that is refused no longer takes worker nodes past their memory.
- A spool folder that is copied to another machine no longer gives up the original's frames.
- A file whose last frames were refused has an end, so the bytes that waited in its flows are read.
- Frames that a full first ring drops while the larger one runs no longer count as dropped too. A standby that has just started lists no gap for drops that it has made up.
- A flood that is refused in part gets a steady sample, and comes back in only once it would fit twice. One that has fitted still pays first for the disks for 15 minutes. Taps that drift apart no longer empty their spools into an overload.
- lz4 files with skippable frames, and gzip or bzip2 files that are padded with zeros, are read whole.

### Answers
- What ingress ships depends on one packet and the rules alone, and `seine detect` reads the same bytes. So no restart, route or forged start makes a cluster differ from it. Where omitted bytes may hide a login, both raise the stream anomaly `omitted`, which `tcp_evasion` counts.
- A carrier's packet takes [over 30% less journal](cost-with-compiled-plans.md). A transfer in clear takes more: about 45 to 150 bytes a segment, not 10. An ACK scan whose probes carry data is found on a mirror that doubles frames.
- Workers spend [less CPU and memory on each flow](short-flows.md). A lone forged segment holds a third of the memory.
- `seine detect` takes [about a third less CPU](less-for-each-packet.md) than 0.6.0's on a carrier's mix, and up to 30 MB more memory.
- Nodes with 1 GiB or more hold [less memory beyond their state](fresh-memory-and-ticks.md), and a large cluster's control plans less often.
- Taps must agree within one skew of 250 ms. A flow that is met without its handshake waits that long in every protocol, where it waited 100 ms or not at all. A longer copy of a cut segment must come within that time.
- Padding that a device counts into the IP length no longer blocks an honest client, or hides logins and names.
- `guess_succeeded` also names a guesser that hides a verdict from the tap, with `hidden` in its evidence.
- Downloads that are met in mid-stream no longer raise `replies_unseen`. `ingest --wait` also waits for the last verdicts of a tap that was quiet as it stopped.
- The new rules `tunnel_sweep` and `answer_sweep` name searches for open tunnels, and sweeps with answers. DHCP servers, mobile cores, resolvers that try DNS over TLS and IPFS nodes are no longer named.
- Random names with empty answers, and connect scans behind a SYN proxy, are found. A feed's IPv4 entries match behind NAT64.
- Rules get the events `try_wrapped`, `tunnel_probed`, `group_asked`, `group_answered`, `notice_sent` and `udp_message`, and the fields `contact_missed.explained`, `contact_made.bare`, `dns_answered.empty` and `dns_answered.registered_domain`.
- A datagram's first bytes say who asks, so `listed_contact` spares a host that only answers.
- A retired one-way tap no longer hides SSH guessers on other taps. A copied handshake no longer hides the next SYN on its ports.
- `.samples` shows its members whatever the rule compares, and incidents count all attempts of a count that outlasts its window.

### Rules
- Under many attacks, rules take about two thirds of the CPU and a little over half of the memory. A flood of new sources takes about 6% more memory until it is packed, and packing it 6% more CPU.
- On x86-64, busy rules run as [machine code](../docs/security.md#machine-code). Keys are packed only once memory is a quarter full, also for a file at full speed if it has a gibibyte of room.
- After a flood, shards stop packing their keys once memory has room again. Nodes have no spike of CPU once a minute.
- `seine rules explain` gives the most that an event costs each handler.
- Nodes, `rules apply` and `lists load` build rules at a low priority, and a change waits for a node that is slow to receive them.
- Rules can test `ADDR.is_ours`, and get the events `syn_marked`, `try_repeated`, `service_datagram`, `quic_hello`, `http_request` and `dns_resolved`.
- `rules apply`, `check` and `explain` warn of a rule that sends every flow to the central partition.
- `listed_contact` no longer names a resolver for what a client has just asked it. Large lists are searched faster.

### The console and the search
- `seine incidents handle --why TEXT` keeps who, when and why. The console lists the last 15 minutes, counts provisional alerts, and keeps a dead worker node on its map.
- `seine gen` has `infected` and `sealed`. The package's build also writes a tar archive.
- A double click no longer presses a button of the dialog that it opens. Lists go on under a resting pointer, and an open incident is dimmed in an outage.
- A Community ID, an incident's id or a technique finds its alerts, and `address:port` finds its incident.
- `delay_ms` no longer counts a pause of all taps.
- The metric `seine_rule_alerts_total` counts alerts by rule and severity, and `deploy/grafana` has a dashboard.
- `seine gen today` makes a carrier's mix with 40% QUIC, a third IPv6 and 30,000 scanners.

## 0.6.0 (2027-01-09)
### Fixed: saved data and incidents
- A keeper that missed a raised retention no longer drops saved alerts. `reshape --retain-alerts` returns once the alert log goes by the new value.
- One keeper's wrong clock no longer deletes silences, empties the block list or misdates `saved_at`.
- `incidents`, `silence list`, `blocklist`, `status`, `rules show` and `backup` never get a cut-off leader's answer.
- A late copy of a request (`incidents handle`, `scale`, `reshape`, `keepers remove`, a file's registration) no longer undoes a later one.
- A restored cluster saves, counts and blocks from captures that are older than its backup. Whole files that are ingested again count their attempts once.
- `restore` checks its rules before it makes anything. A repeated one applies or refuses each flag. An unfinished one is the new problem `restore_unfinished`. A restored cluster whose data is given up starts empty. Old keepers, workers and ingresses refuse a restore's credentials, also on the same addresses, while readers go on.
- A backup is whole or fails, and an interrupted or paused one holds up no other.
- Forged sources take nobody off the block list. An address that was ours as a subscriber's, in a crowd or in another zone is never listed.
- Lists of incidents and backups no longer stall the alert log.
- Whether a handled incident has returned goes by the rules that are not silenced, also for rules on `packet`.
- Attempts are right through a new `window`, for slow actors and after an upgrade from 0.5.0.
- A keeper on a full disk no longer forgets its earlier starts, and its guards survive a damaged identity or layout file.
- The authority's folder holds up rebuilt first keepers for every keeper that it has granted. To start over, name such a keeper with `presume-lost`, even if it never ran. A removed keeper that an idle client recalls holds up no new one.
- `reshape --config` beside another flag drops no alerts, and `--unset` beats a config's networks. The block list follows a new network at once.
- A console stops readers with no mark at any restore. A spool tells rules apart across a restore. No old credential is renewed by another cluster's.
- `seine keepers mark-restored` keeps later keepers from undoing a restore from copied folders. The new problem `alerts_lost` names an alert log that has come back shorter than it was.
- Files that are ingested again after a restore save none of the last million dropped alerts again.
- `clock_offset` names a keeper whose clock is a second off.
- Whether a handled incident returns after a quiet time does not depend on how frames are cut into files. Incidents take about a quarter of the memory.
- A guesser whose first alert rests on forged or put-off logins is blocked once a threshold's worth is proved.
- `grant` keeps a charter's format, so a renewal bars no keeper of the earlier release.
- A keeper that runs on another machine and comes back vouches for no old disk, and cannot vote with its own.

### Fixed: stops and memory
- The keepers' disks no longer fill with frames or state. Seine keeps back what trimming needs, and limits state by a disk's size as by memory: floods go first, and a file loses them as `no_memory`.
- A reshape waits in the new step `needs_disk` if its copy does not fit, and in `needs_memory` if its result would not. It avoids a cut link, and a tier on `auto` stays as it is while any keeper is down.
- `reshape`, `init` and `up` refuse a number of journals or partitions that would put over 256 of them on one keeper.
- A majority with intact disks goes on after a full disk or a failed sync, and after restarts that one of them missed.
- `seine restart` may run beside another. `keepers wait` waits for a keeper with under 4 MiB free.
- An election in control no longer resets `lag_ms` or an overload's refusals, and neither it nor a keeper's failure refuses frames for memory that is free.
- A stuttering worker node no longer makes scans pass for a flood. Idle taps with small rings take less CPU on a crowded machine.
- Bursts of alerts, lists, frequent loads, reshapes of partitions and cuts no longer take keepers past `--memory`. Shards are spread by memory too.
- A torn last append stops no group on slow disks. A majority goes on after a restart though one of it was away at a join, and after a power loss if only one keeper reaches all.
- Callers no longer flood keepers that have no leader. Starved keepers, and those beside 160 idle taps, elect leaders.
- Nodes report their resident size, which holds back waiting updates, reshapes and floods. Large rule text is charged. A small keeper gives partitions to larger ones.
- `keepers wait` notices a fresh cut. Two keepers of one name and address are named. `seine upgrade` stops nothing beside a keeper that cannot start.
- At the onset of an overload of the workers, taps and paced files keep frames back and refuse them there, so alerts stay within 15 s. `lag_ms` counts those frames. A paced file with `--shed` loses those of a burst that would be saved over 12.5 s late.
- A spooled flood is refused before other frames, and one from some hundreds of hosts is no longer overlooked. Each time that a flood is let in again in vain doubles the wait for the next, up to 16 minutes.
- Receipts reach eight times as far back through loads of lists.
- A keeper that was down during a replacement goes on with any majority. A scrape does not wait through an outage, and `silence add` waits as long as other commands.
- Rebuilds wait for disk room, as `disks_tight`. Lists and rules that the disks cannot spare are refused. A file's alerts no longer fill the disks. On tight disks a file loses clear floods sooner, and plain traffic does not pass for one.
- With spare CPU, alerts no longer wait while many patterns or megabytes of rules are built. Overlapping loads of large lists take turns.
- Rules on every packet, and the backlog of a file with `--shed`, no longer take nodes past `--memory`. Millions of updates with one stamp no longer hold up a partition's heartbeats.
- An overload sheds whole pairs inside a tunnel that fragments. A stuttering worker node gives its shards up sooner, and a pool grows in larger steps for a repair.
- A new worker node reports at once on a backlog, and no node is left idle beside one with several shards.
- A pool shrinks onto its larger nodes, and a trickle of packets no longer unbalances an idle one. A small keeper gives partitions up when its room has a flood refused.
- Keepers that are all starved keep their leaders.
- A burst of new flows whose hashes crowd together no longer stops its shard for good.
- A worker node that cannot hold all its shards runs them in shifts, and one that runs only in fits leaves the pool. After 8,192 frames of one stamp, a file's time moves on by 1 ns. A few busy flows are no flood.

### Fixed: delivery, feeds and the console
- The forwarder no longer loses alerts behind a proxy with no syslog server, on a socket as standard output, after a `--from` past the end, after a restore that came before its first alert, or for a second account at one receiver.
- Marks, positions and provisional cursors name their log, so retention hides neither another cluster nor a restored copy. The API no longer refuses a reader that a restore did not affect.
- A slow receiver, or one that answers 413, gets smaller batches and more time. An alert that can never pass is named. A 2xx whose JSON body reports errors confirms nothing.
- Nor does an answer that breaks off, or the restart of a frozen syslog server behind a proxy. So a slow syslog reader gets its first backlog twice. One that never closes, or takes only a few messages, gets later alerts too. `--to -` ends a torn line in a file.
- `forward --incidents` refuses another forwarder's file, and ends an incident that is no longer listed with `"withdrawn":true`. A new provisional file has mode 0640. An export of mode 0640 no longer bars a first forwarder.
- A feed that may be a failed download leaves the old list in force. IPv4-mapped prefixes and columns of masks are read. An odd quote drops no rows.
- Hosts files may have any spaces and tabs, and a column's number gives what its name gives. A restart of `forward --incidents` leaves no wrong last line.
- A config's key does what its flag does: beside other flags, for `provisional = true`, and for `list`'s path. `restore` and `init` read `SEINE_DIR`.
- `forward --incidents` follows an upgrade. Piped tokens are read once. The expiry metric is that of the credential in use. Long polls no longer hold up the block list.
- The console: lists do not freeze, a double click removes one silence, a crowd's silence names its target (`silence add --target`), an open incident stays live, and provisional alerts and incidents have evidence, update and keep their links.
- A receiver's failure is found in lines, arrays, gzip and nested JSON. A syslog server whose machine goes off behind a proxy confirms nothing. `/api/provisional` says when retention has dropped records.
- A feed's bad first line is named. More columns of masks and range ends are read. `false` in a config's section takes out any key, and a crowd's silence tells outer blanks apart.

### Fixed: answers
- Forged refusals no longer borrow the proof of their victim's own login. `tcp_overlap` and `tcp_evasion` may be `spoofable`.
- Data in a SYN that the server drops hides no login. Honest names in cut frames raise no `dns_tunnel`.
- A slower tap's copies count once: quick connections, refused attempts, conflicts, reassembled datagrams, and verdicts past a NAT and a balancer.
- `listed_contact` counts a try once, and finds a TCP try or ping whose answer is stamped first. It names no host that only answers, unless two taps swap a UDP probe and its answer. A TLS name loses its final dot.
- Lists and port blocks no longer decide whether a rule compiles or where its state lives. `rules apply --set` keeps stored rules' layout, and gets through beside `lists load`.
- A client cannot hide a login or a TLS name from a cluster by showing one tap a false start. Off its port, guesses at Redis are found behind any other request.
- `slow_scan` and `rotating_slow_scan` keep a lone miss for their whole window. A forged source stays for 15 minutes, so a flood is refused sooner.
- Either of two taps may miss or cut frames. A close waits 1 s for bytes that its numbers show, and a cut segment 250 ms for a whole copy. A slower tap of the server hides no `tcp_overlap`.
- A guesser under TLS is judged when it skips the greeting. FTP's "too many connections" is no refusal. FTP's 230 and SMTP's 235 outlast a second gap, with no user. An upgrade loses no success behind a missed segment.
- Sums and scores are exact. `\b` matches at a stream's close. An own `on stream` replaces a template's.
- New in rules: the events `flow_joined` and `flow_repeated`, an address's `.port_block`, `dns_query`'s `cut_bytes`, and `spoofable` in the two anomalies.
- A tap that cuts a client's segments no longer hides what a full tap shows. Fragments to a `--mirror-port` are read. The search finds names with tabs and wide spaces.
- A slow SMTP server gets no client named. A guest behind a missed USER is known by the server's reply.
- A second tap doubles no login after a repeated handshake. A login whose requests a tap has lost is no guess.
- `listed_contact` goes by who asks in DNS and SNMP. The new event `contact_withheld` lets it name tries while frames are lost.
- A login is read whole if a tap that is up to 100 ms faster misses its connection's start, or if its route moves to that tap. For that, a flow with no SYN can give its first events 100 ms later. With offloaded checksums, or beside a tap that cuts frames, the full tap's logins, names and patterns are found. A mirror inside another proves an address. A second tap hides no ACK scan whose probes carry data.
- Neither a routing header nor a handshake with no data lets a stranger's tunnel put a bystander on the block list.
- `listed_contact` excuses an answer from a new port for as long as the listed address keeps asking, and no longer, also behind a port block.

### Fixed: frames
- Packet time nears the keepers' clocks only while every ingress is heard, so a tap that is cut off stays in step. Clocks that are partly put right no longer throw time ahead.
- A tap that has shown no conversation counts as one-way, so its absence or dead link accuses no honest host.
- A standby's kept frames no longer get another tap given up. `spool_bytes` counts only frames that wait.
- The status names refusals, drops and gaps that wait in a spool, a standby's disk, spool, link and clock, and failed syncs. `frames_missed` shows for its full 30 s, and a restart no longer clears `tap_silent`. A healthy upgrade advises no seal.
- An ingress starts on a read-only, full or broken spool disk. A reload ends although a link is down. A copy of a running ingress's spool on its machine gives up none of its frames.
- A seal neither ends a standby nor costs its frames. A reboot's gap before late frames is listed, and a misdated boot no longer counts twice on a mirror that doubles frames.
- Zeros at a capture's end count as a cut (exit 3; for pcapng that was 1), and so does a file of only zeros. A cut xz file gives all its whole frames, and no longer hangs.
- A quiet file's last frame counts once the next run brings the next file.
- Beside taps, a pipe that stops amid a frame or before its header stays 13 s behind the clock (or the deadline), not 1.25 s.
- A one-way tap that ends is missed beside files and pipes too. Refusals before a takeover leave no gap after it.
- `seine expect NAME` holds time for a tap or file that has yet to start. The status has `expected`.
- After an outage of the keepers, time waits up to 10 s for a tap that was stopped or left behind in the 10 minutes before. Seal a tap that is gone for good.
- A gap that a standby could not place has `at_most`. The status and the metrics sum those as `maybe_missed`.
- While a two-way tap has no ingress or link, hosts on one-way taps are not named for missing answers.
- A leap of the clocks withholds only the pairs that go on after it, and a handover at a leap counts no frame twice. Links that flap cost no frame beside the loss.
- A default spool grows when room is made on its disk, and whole frames may take all of it. A dead standby's copy takes none of its room. A new spool folder takes frames after 0.3 s, not 5 s.
- A pipe's failing spool is named as `spool_failing`, and written once there is room. A flood of fragments from many senders spares a tunnel's.
- A two-way tap's drops and refusals get no host on a one-way tap named. `absences` can have the new reach `exposed`, which is no loss.
- Taps stay closer in step while the keepers' clocks are corrected, also across elections and when a tap starts at a leap. A reboot under slow clocks lists its whole gap.
- A first start in an outage loses no frames to a small spool, and a restore of wider rules none on a light tap. Each tap may take 192 MiB more memory for that.
- A packed capture that ends in zeros counts as cut, and its folder goes on. A quiet lz4 pipe holds no alerts, and a buffered pipe is waited for wherever its buffer ends.
- Taps stay in step when the keepers' clocks are set back. Beside taps, a pipe's frame no longer waits for the next one and then counts as late.
- A frame that zeros have torn is left out, so the whole file resumes. An lz4 or bzip2 file keeps a last block that ends in zeros.
- In an upgrade from 0.4.0, a standby keeps the frames of a writer that dies at the switch.
- A standby with a late mirror that restarts at a takeover no longer hides a second of scans. One with an earlier mirror never sends seconds of frames in one batch.
- A standby begins a tap that no other ingress has opened. In an upgrade from 0.5.0, a writer that is soon back seldom passes over its standby's frames.

### For analysts
- [Incidents](../docs/incidents.md) group alerts by actor, with its true number of attempts. They can be marked as handled or silenced, by the new role `analyst` too. `seine blocklist` prints the addresses that are safe to block.
- The console opens on the heaviest incidents. Existing HTTP tokens still only read.
- `--network` and `--port-block` name [your networks](../docs/alerts.md#your-networks). Alerts then have a direction, a network and a tap, and each subscriber of a NAT address is counted by itself.
- `seine lists load` and `detect --list` take [feeds](../docs/lists.md) of addresses and domains. Rules and ignore settings name them as `@NAME`, and the built-in rule `listed_contact` reads `threats`.
- A long list in the rules no longer delays alerts at each change. A change that finds no room waits, instead of being refused.
- A table of millions of keys no longer delays alerts as it grows, but takes up to a fifth more memory.
- Forged halves of handshakes no longer raise `mirror_sampled` at a tap whose other connections are whole.
- The search takes `client`, `server`, `port`, `severity` and `direction`.
- `seine forward` also sends alerts or incidents to [standard output, syslog and HTTP](../docs/alerts.md#standard-output-syslog-and-http).

### Detection
- A SYN, RST, FIN or far byte that its receiver ignores no longer [hides a connection](../docs/flows.md#streams), nor do SYN cookies or ports that are used again.
- The event `stream_anomaly` and the built-in rule `tcp_evasion` are new. `tcp_overlap` also finds junk in HTTP however it is cut and whatever its sum.
- Patterns are found under junk, and on either port of a flow that is met in mid-stream. Bytes that still wait when a file ends or a tap stops are read.
- A packet that several taps show [counts once](../docs/flows.md#packets-that-are-seen-twice), and so does a login on both sides of a NAT, wherever [the frames show](../docs/limits.md#traffic) that it is one. Each UDP datagram and bare ACK takes 2 more bytes in the journal.
- After a missed segment or start, `login_succeeded` [waits until the reply is known to be the login's](../crates/protocols/README.md#after-a-gap), which takes 1 to 20 s if the connection stays open and silent. The new event `login_unpaired` comes at once. A client that never waits, or pipelines thousands of logins, keeps its successes.
- Port 6379 is now read whole, so its traffic takes its full size in the journal. Other commands no longer hide delayed refusals under TLS, and fewer SSH tries are miscounted.
- Guessing is found in Redis 7.2 and later, which leave pipelined refusals out, and in SIP that changes ports. Mail servers that ask for TLS, registrars that answer to the port in Via, and SRv6 routers that add options are no longer named.
- Health checks whose answers pass no tap are no scan, nor is QUIC that a gateway refuses. `dns_tunnel` finds names that a snap length has cut.
- `domain_flood` finds bots that spread over resolvers, and spares slow domains, and lossy clients that ask in bursts. `ignore_domains` takes `example[.]com` and quoted names.
- Where a tunnel's fragments pass different taps, the first of each packet is now read. A leftover fragment of a busy tunnel no longer joins the next datagram with its ID. An HTTP login counts though a gap or a snap length cuts the headers after it.
- Of a DNS or SNMP datagram that came in fragments, only the first 512 bytes are read.
- Captures of Junos and Endace are read, and so are files that bzip2, xz or lz4 has packed.

### Taps and floods
- After 10 s without a tap, [provisional alerts](../docs/provisional-alerts.md) go on while the saved ones wait. The shipped forwarder writes them to `/var/log/seine/provisional-eve.json`.
- Each ingress of a tap is now a [stream](../docs/live-taps.md#an-ingress-that-is-away), whose frames are given up only by a seal, at a deadline that you set, or when disks or spools run out of room. One that was cut off or paused goes on, instead of exiting with 1.
- A tap that is [heard late](../docs/live-taps.md#a-tap-that-starts) keeps its first frames. They get later times, and receipts list them as `redated`.
- A tap's crash costs 0.32 s of captured frames, down from 1 s. A pipe now has a spool too, which its next ingest sends.
- A spool that was thinned without a pattern loses only the frames that this reads. Whole frames may take all of a `--spool` that you give.
- Taps that are running catch up slowly with clocks that leap by up to a minute, and miss no scan. Alerts' times lag meanwhile, for up to 25 minutes. Slow clocks cost a rebooted tap no frames.
- A handover is whole though a processor stalls for up to 0.19 s, or a loop of frames has just begun.
- With `-i any` or a bond, honest hosts are no longer named while the link that carries their answers is down.
- Warnings about a file outlast an election. `seine detect` replays a ring that was sorted in several runs, by the receipt's `overlapped_runs`.
- A tap starts even if its spool's disk hangs. A pipe whose frames are all refused for their stamps stays open, and goes on once they are right.
- When memory or time runs out, ingress [refuses the flood](../docs/operations.md#floods) and every source only as a last resort. The new problem `flood_refused` names its prefix, and receipts list `floods`. The store may take up to two thirds of a keeper's memory.
- A flood is also picked out of a spool, and refused before its state fills the keepers' disks. Its updates no longer cost partitions their leaders.
- Full memory first costs only the sources that filled it. A keeper's `--memory` covers its incidents and the updates that wait.
- A forged SYN leaves [26 bytes of state](typed-rows.md) for its minute, where it left 160. That packing doubles a flood's cost in CPU, so beside live or paced sources it waits until memory fills.
- A flood from one IPv6 network no longer loads one partition. `subnet_scan` and the `rotating_*` rules count its misses at one service [`once_a_second`](../docs/rules.md).
- Forged segments of noise, and such fragments unless they are of TCP, take [under 100 bytes of the journal](../crates/protocols/README.md#what-ingress-ships), and no longer their whole size. The status has `stream_omissions`.

### Keepers, files and the forwarder
- `seine reshape` changes [`--journals` and `--partitions`](../docs/operations.md#journals-and-partitions), `--tune` and `--retain-alerts` while the cluster runs. In a new cluster, a number that you do not give follows the keepers and taps.
- [`seine backup`](../docs/backup.md) saves a running cluster, and `seine restore` makes a new one from that.
- `seine up` and `seine init` can be run again after an interruption.
- A keeper whose process restarts beside a dead one goes on by itself. It keeps a few KiB in `/dev/shm` for that. After a reboot it waits, as before.
- A group resumes after a power loss that tears both its last append and that append's copy.
- First keepers with empty disks wait for the later keepers, instead of running a second cluster, if their own folders or those of an operator or ingress recall them.
- A group goes on after a power loss has torn its last append on most disks, unless their syncs take over 25 ms.
- A small `transfer_piece_bytes` no longer makes alerts late, and a client that was paused no longer says that the cluster does not answer.
- A leader hands over if its disk is far slower than a follower's, or its link is too narrow.
- After a power loss, a cluster resumes even if a removed keeper has misled one with an empty disk.
- One keeper's slow clock no longer makes time leap when another returns. Clocks that are set back in an outage cost a restarted ingress no frames, and alerts no longer stay late after a long one.
- A keeper that is cut off no longer ends an API page early.
- `keepers remove` ends on slow disks, and `seine restart` restarts a keeper that hangs.
- A running node ignores another cluster's credential, once its own has been renewed.
- `-r .` names its source after the folder, unless the cluster has a source `.` already. A run with `--more --shed` that has no room fails instead of hanging.
- The forwarder loses no line to a slow `copytruncate`, starts beside a dated export, and keeps out a second one that comes through a hard link.

### Tools and the manual
- A [guide](../docs/guide.md) and a [runbook](../docs/runbook.md) are new, as are the generated lists of [flags](../docs/flags.md) and [metrics](../docs/metrics.md).
- `-i gen:SPEC` plays a [trace](../testing/trace/README.md) as live taps.
- `seine bench live --side-by-side` compares programs on the same frames at the same time.

## 0.5.0
### Saved data, and clusters that stopped
- A group is founded once. It stays on its keepers through an outage, and a copy is deleted only once the group's own log has left it.
- Of two keepers with one name, the second exits. A keeper from another folder takes the cluster's own shape and rules.
- A torn sector loses no committed entry, and one that cannot be read is written again from its copy. Unreadable sectors, also on two of three disks, and damaged small files are repaired.
- A checkpoint or image replaces the last one only once it has loaded. A worker node that spins loses its shards after 8 s.
- Large messages are split, so no burst of updates or sources stops alerts. A cluster that is stuck in this way resumes.
- After a restore or a new founding, readers and ingresses exit with the reason, worker nodes recover, and the console loads anew.
- A keeper with the data of another founding or restore keeps it, is not counted, and is named as `keeper_foreign`. A copy that lies over later files is refused.
- A keeper that joined after a copy was made is kept apart from the restored ones. First keepers with empty disks wait for the later ones.
- A node that is cut from some keepers reaches their groups through other keepers, and a starved one gives way. `keepers wait` waits for a keeper that lags or is cut from another, and the status names it.
- The status keeps its totals, its delay and recent losses through an election, and a busy worker node keeps its shards. `memory_full` names the rule that holds the state. One host cannot cause `mirror_sampled`.
- A keeper can return at a new address or take a dead one's. Rebuilds avoid keepers that are full or unreachable. A full disk no longer stops an upgrade.
- Wild timestamps, or a slow clock that is put right, no longer move the cluster's time. A last or lone frame that jumps over 60 s is refused as `future`, and so is a short run of them, or a leap of 30 days beyond the present.
- Sources that lie ahead, or that wait for an absent tap, no longer fill the keepers' disks. With little disk, taps spool sooner. A malformed batch of a file is refused.
- A keeper in recovery, and a worker node under a flood of small fragments, keep to `--memory`.
- Nodes run under the shipped units, also those that are installed already.

### Live taps
- A tap that is cut off or paused loses no frame. Nor does one that restarts alone, and one that starts in an outage mostly keeps its spool. The pool does not shrink meanwhile.
- Nothing is refused as `overload` until the cluster has fallen 10 s behind while it worked, and a quiet tap does not pay for a busy one. In return, alerts are later at the onset of a
  lasting overload: about 20 s at twice the top rate. Refused frames now fail the status.
- A standby takes over from a writer that cannot reach its journal, and no longer deletes its spool when it is stopped in an outage.
- While one of a tap's ingresses is cut off, the others wait before they end the source or give up frames that it may hold, also across an election. The README's known issues have the limits. A standby that would lose frames does not displace a writer that holds them. A displaced writer stays if its standby is leaving or has died. A writer whose link goes down waits 11 s for a standby that is away, and so do all alerts.
- A takeover stays whole when its interface is made anew, and so does one of `-i any` when an interface has come or gone. An ingress that starts in an outage keeps the frames that your own rules need.
- An ingress no longer exits after 30 s without control, falls behind with a small `batch_ms`, reopens a sealed tap, or waits for ever after a restore. Alerts are on time after keepers return with slow clocks, if an ingress captured through an outage of up to 10 minutes. A `seine seal` that is sent again spares the successor.
- A silent tap withholds no event, and a crash in an outage no longer withholds scans of up to 5 s before it. If a mirror stops with its link up, clients whose answers it carried can now be named, as `seine detect` names them.
- Neither replacing a ring nor a handover in an outage counts a frame twice, a receipt is right after a handover amid refusals, and many patterns no longer cost frames at a change of rules.
- tcpdump's pipe beside a tap loses no burst, and no frame while alerts wait. Beside an idle pipe, alerts come 1.25 s later.
- In an upgrade the old ingress and its successor no longer both leave.
- No tap ends for another's sake, a failed reload, a slow upgrade, a file of its name or another tap's deleted interface. A reload ends taps that were removed, and refuses one that was renamed.
- A tap that starts beside a running one mostly keeps its first frames. In return, it holds all alerts for up to 0.5 s.
- A tap that starts during an election of control's leader, or while it is cut from that leader, keeps its first frames. In return, alerts wait for up to 1.7 s when that leader is lost.
- `--spool-dir` in `SEINE_FLAGS` now overrides the shipped unit's.
- The cluster's time no longer falls back for a moment after an outage, which could cost an ingress that had started in it some frames.
- An election no longer hides scans if two keepers' clocks are 0.2 s off in opposite ways.
- A machine that boots and fails within one outage, with a slow clock, no longer has its frames counted again from a standby.
- A damaged or deleted spool file costs only its own frames, and a hung spool disk neither stops a healthy tap nor keeps a new one from capturing.
- A pipe whose frames have all come to be refused for their stamps no longer holds the taps' alerts, and the status names it.
- An election or a second lost source no longer restarts the wait for a file. An ingress exits with 3 only for its own refusals.

### Verdicts
- `tcp_overlap` works without a rule that reads logins.
- A cluster no longer misses a login or a TLS name because a segment was repeated, a route moved to another tap or back, an ingress restarted or the rules changed. For that a source ships more
  of the flows whose start it missed, forged ones too.
- A missed segment, or a forged RST and SYN, no longer costs the logins of the next 5 s, or those that wait behind it. An upgrade from 0.1.0 keeps those that are under way.
- Fewer verdicts go to another user after a missed segment of a client that pipelines, a route that moves to a tap with another clock, or a second login or a write in Redis.
  The README's known issues have the cases that are left.
- No login is reported for Active Directory's first NTLM steps, an anonymous SASL bind, or a server that also redirects wrong passwords.
- No longer named: a server that checks its users on one LDAP connection or under several forms of a name, a VNC port check, FTP users who are told to use TLS, an SNMP poller, DNS queries
  that await their answers, a phone that dials key by key, an exchange whose trunk is down, and a client whose lasting sessions go down.
- Now found: guessing in IMAPS, SMTPS and MySQL over TLS, after a Telnet login, with SIP nonces from another port, behind pipelined FTP logins, and in SSH with no close. Also a refused sweep of a
  busy UDP port, a scan by repeated SCTP cookies, and a domain flood just past its threshold. `domain_flood` now watches port 53 only.
- Arista's R3 timestamps are decoded, and ERSPAN's VLAN is a zone. `::ffff:a.b.c.d` in an IPv6 header is no IPv4 host, and a host in an SRv6 VPN is no DS-Lite home.
- A source that is mostly an unopened tunnel is named. A flood of fragments pushes out its own kind first.
- A pattern no longer depends on other rules' ports, sees a datagram's end, and can hold a byte over 0x7f in plain quotes. Long handlers no longer hold up alerts.
- Counts outlive a change of a window, and a wider round window raises no alert again. Scores and sums fade on time, for which a busy key can take 32 KiB.
- A count that a sentence or evidence compares with a constant or a param is no longer capped below it.
- `rules apply` lists a changed template, definition or constant.
- A rule that follows another's alert finds a `subject` with a backslash or a non-ASCII byte.
- A param follows the one that it names, and `ignore_domains` takes `*.example.org`.
- `domain_flood` pairs each answer with its query. It and `snmp_guessing` judge when an answer is due, and so fire 1 s later.
- Rules have the events `login_put_off`, `challenge_met` and `answer_due`, the fields `alike_tries` and `doubtful`, and the `name` of `dns_answered`.

### Files, the forwarder and tools
- No frame of a source's last second counts twice: not through overlaps, links, copies, pipes, rings or `--sort`.
- Wild stamps do not upset a folder's order, and a short file is not refused for lying in the next one's first second.
- A folder's files may be renamed or compressed while it is read. Of a file and its compressed copy the longer is read. A later file's standby takes over without reading it again.
- An older or empty file no longer bars the growing one, and a refused run does not end the one that is reading.
- Input that breaks off resumes exactly, `--more` with several sources returns, and one bad or shrinking file does not cost `seine detect` its other sources.
- A cluster with 4,096 sources forgets the files that ended first, where it refused every new name. `seine detect` fails for a receipt that has dropped blind spots or absences.
- A link that loops does not bar a folder. A ring that has lost its oldest files still replays with its receipt.
- A receipt is replaced whole, and lists its files and rules. One to `/dev/stdout` erases nothing, one that cannot be written fails the run, and `seine detect` takes one of any size. `--sort` and `--unset` work beside a config, whose mistakes name their line.
- An attack that goes on through an upgrade is named, also if only the new build counts its start.
- A keeper that lacks its storage key deletes nothing, not even a half-written file.
- Going back from an upgrade works, and `seine upgrade` checks the storage keys before it stops anything. `keepers restore` starts the keeper, and `seine seal` returns beside a successor.
- Captures that were joined by `cat` or `zcat` are read one after the other.
- The forwarder goes by its own record, so files beside its own cannot make it erase, repeat or skip alerts. One alert of over 1 MiB no longer bars it from its file. The package has an exact logrotate setting. A second forwarder is turned away, also through a symbolic link.
- Clients outlive the keepers that they were first told of, and ignore a damaged renewal.
- A local cluster's folder can be moved or copied, its HTTP ports stay put, also through `seine restart`, and `init` never replaces an authority.
- `keepers presume-lost` refuses when only empty spares would make the majority.
- `keepers add`, `keepers remove` and `restart` can run at once, and after a restore. `restart` needs no quorum to start keepers that are down. `keepers remove` fails if no keeper is up to take the replicas, and no longer waits for ever after one slow sync of those that stay.
- A local pool goes on following its traffic after Ctrl-C on a command, or an install. A node whose HTTP port is taken uses a free one.

### Security, the search and the console
- Without tokens, only the node's user and root can read alerts and rules over HTTP. A removed token ends at once, also beside a bad certificate.
- A keeper's data folder no longer shows the rules in clear.
- A search finds an address as it is pasted, or says why not. Two times of day no longer span a day. Clients that hang up no longer hold the API at 503.
- The console's list no longer freezes, skips a page or miscounts. It shows a rule whole, with the settings in force, and its links recover after an outage.

## 0.4.0
### Fixes for wrong answers
- The alert log takes each key once, so no upgrade or change of rules can double an alert.
- A live source keeps one list of what it accepted, refused and lost. That ends several ways to lose frames, count them twice or name honest hosts.
- The eBPF program no longer disturbs a host's own traffic, and frames on their way to it no longer count as drops.
- Shedding no longer latches: it prefers late alerts to missing ones, and ends within 5 s of the capacity's return. Attacks within a pair that was seen whole are named.
- Rules that stop reading a protocol now drop what open flows hold of it, so a later change cannot raise or hide a login.
- A spool from a boot whose wrong clock overlaps another boot is no longer sent out of order. Its frames count as `missed`.
- A full disk no longer stops keepers, and a receipt says when it lacks the rules.
- The status names late alerts (`alerts_late`) and taps that carry no replies (`replies_unseen`).
- The console reads `19:06:00` and `20270106` as a time and a date, and finds quoted, bracketed and defanged addresses. Idle connections no longer block `/healthz`.

### Detection
- A break-in is a login to the account that was guessed at, from anywhere, and an HTTP redirect can be one. A crowd's logins no longer excuse spraying.
- A service that a client has reached is remembered for ten minutes, so an outage is no scan. Probes are judged by what the target said.
- Seine reads LDAP, VNC, SNMP, SCTP's ports, PostgreSQL's direct TLS, and the names that FTP and SIP servers turn away.
- New rules: `suspect_login`, `user_enumeration`, `snmp_guessing`, `domain_flood` and `slow_encrypted_guessing`. Scan rules count SCTP and ICMP's timestamp and mask requests.
- Seine opens Jmirror and HP's ERM (`--mirror-port`), Arista's timestamp header and tags of 0x8200. It names a mirror that is sampled or mostly not decoded.
- `--sort` reads captures that are not in time order.
- A counter or score can [`forget`](../docs/rules.md#tables) what stays alone. The slow scan rules do so after a minute, which keeps spoofed floods out of the store.

### Speed
At 1 Mpps, an aged cluster on a live tap takes about half the CPU of 0.3.0. Short files take about the same, and a paced one under a fast scan a fifth more.
[Performance](../docs/performance.md) has the figures.

- Capture on a mirror port costs about half as much, and no more with many receive queues than with one. A busy tap is read by up to 8 threads.
- Only a partition's leader applies updates, and one standby for a large one. Batches and checkpoints are [encrypted once](../docs/security.md#data-at-rest).
- Flows and rule state take less memory, and real traffic takes a third less journal.
- Checkpoints are spread evenly over time, and searches take turns, so neither delays alerts.
- Ingress remembers as many TCP directions as fit in a sixteenth of the memory, and never pauses to sweep them. Wrong checksums no longer grow the journal.
- A worker node loads the shards that it takes over on all its threads.
- 500 sources cost under three times the CPU of 4.
- `testing/roofline/run` measures each stage of an aged cluster against the machine's limits.

## 0.3.0
### Fixes for lost data
- Five replicas no longer lose saved data when two disks are damaged while a third keeper is away.
- A takeover no longer doubles or drops frames where they repeat or a mirror is late. Where its place cannot be proved, it
  [lists a gap](../crates/cluster/README.md#where-another-stream-goes-on). A planned handover to another machine now takes 4.5 s.
- No live ingress can move packet time ahead of the keepers' clocks, and a spool from a wrong clock is dated rightly.
- A spool file whose key is missing no longer stops capture. An ingress whose disk was full says which frames it lost, and exits with 1.
- A next file that repeats only the last frame of the one before is no longer taken for an overlap.

### Speed
- On Linux 6.6 and later, an [eBPF program](../docs/capture.md#mirror-ports) captures Ethernet interfaces for about a third of a packet socket's cost.
- A cluster on a live tap takes about 40% less CPU than 0.2.0. On files it gains under scans and at low rates. [Performance](../docs/performance.md) has the figures.
- The store's followers only log while they could take over in time. A large snapshot no longer stops alerts while a keeper is down, and
  `seine restart` waits until a keeper has applied its log.
- A new live source journals as little as a file does from its first second on.
- A packet socket takes over 2 million frames a second from one interface.
- `seine bench live` measures a cluster on a tap, and the generator has a carrier's mix.

### Detection
- The [built-in rules](../docs/built-in-rules.md) are running scores with half the settings, and no number of good connections hides a scan. Each
  alert has a `summary`, and says whether its source is `spoofable`.
- One valid account no longer hides password guessing, good logins take no memory in the store, and clients behind NAT64 are not one subnet.
- A loss on one tap no longer hides SYN scans on the others, and drops [excuse misses in proportion](../docs/lost-frames.md#lost-frames-and-silence). A TCP client
  that goes on is not named when the tap with its replies is stopped, sealed, silent or overloaded.
- The new event `overlap_conflict` and rule `tcp_overlap` name clients that send [copies which disagree](../docs/flows.md#streams).
- A second SYN amid the first bytes of a connection no longer hides its logins from a cluster.
- Scans that set RST with SYN or FIN are named, and `--zones vlan` reads the tags that NFLOG records.
- Guesses count from recent AsyncSSH, against MySQL's password cache, after PostgreSQL negotiates its version, and among other Redis commands.
- Logins count when two taps stamp a reply up to 1 s [before its command](../docs/flows.md#streams).
- Health checks that abort their connections and UDP traceroutes are spared. `udp_port_scan` leaves out ports from 32768 up.
- Health checks, short mails and empty mailboxes no longer raise `encrypted_guessing`. A refused Kerberos ticket and a forbidden SIP call are no failed logins.
- The reply to a DNS UPDATE is no failed look-up.

### Rules and alerts
- The command line, the API and the console have one search, by address, prefix, user, domain, rule and time. The console keeps its view
  in its address, works on a phone, and shows advice and descriptions.
- The rule language has scores, definitions, templates and sentences.
- Login events have the fields `spoofable` and `routine`.

### Running a cluster
- Checkpoints travel in pieces, so a shard of any size can be saved and moved. A shard that holds up its worker node stays there, and the status names it as `shard_slow`.
- A few crafted packets no longer stall a worker or fill its memory, and a flood of forged segments [costs the journal little](../crates/protocols/README.md#what-ingress-ships).
- A live source [refuses frames](../docs/operations.md#overload) for a starved worker before alerts are overdue, and no longer for one starved keeper.
- The status and the metrics count withheld events. Load the new alerting rules for the problem `events_withheld`.
- One ingest can pace hundreds of sources, and the status names sources that do not begin.
- The storage key that was issued last encrypts, whatever its file's time. A new cluster's password digests have a key of their own.
- Drops are counted once on igb cards, and are counted on ENA.
- Files of rules, settings and receipts have a size limit.

### Stored formats
Every format of 0.1.0 and 0.2.0 is still read. These are written in the version shown, and the rest are unchanged.

| What | Version |
|---|---|
| Commands and snapshots of the replicated groups, and messages between nodes | 3 |
| `cluster.json`, `charter.json`, `local.json`, `identity.json`, the forwarder's place and a keeper's `layouts` | 3 |
| A shard's checkpoint | 3 |
| The records of a spool | 2 |
| Slices of packets in journals and spools, and the flows in a checkpoint | 3 |
| Storage keys | 2 |

## 0.2.0
### Live taps
- [Live taps](../docs/live-taps.md) spool to the disk through an outage, where their frames were refused after 20 s. A paced file with
  `--shed` also waits out an outage.
- A second `seine ingest -i` on a source takes over with no frame lost, and the first then exits with 0.
  `systemctl reload seine-ingest` does that for you.
- A standby finds its place by the frames' content, so it no longer needs the same clock. It steps back for a restarted ingress.
- Frames that nothing captured are counted as `missed`, with the times of the gaps. A live source's receipt covers all its ingresses.
- Taps follow the median of the keepers' clocks, so a wrong or jumping clock is corrected and reported.
- Other sources wait 13 s for a tap that is not heard, instead of 5 s. A lone tap is never left behind.
- A tap or pipe with steady, light traffic is no longer held back or refused as `late`.
- A live ingress's last line gives the source's totals and its own run time, and no longer a rate. `-i =eth0` is a usage error.
- Live capture brings its interface up, turns off GRO and LRO, and waits for an interface that is deleted. `-i any` is
  promiscuous and reads QinQ.

### Detection
- [No verdict rests on lost frames](../docs/lost-frames.md#lost-frames-and-silence). A try whose answer may have been refused, dropped or on a missing tap
  no longer counts as unanswered. Overload refuses whole groups of address pairs, so large scans are still found.
- The [built-in rules](../docs/built-in-rules.md) weigh failures against successes, and are quiet on NAT addresses, peers,
  resolvers, outages, typos and stale passwords. Changed rules have `rev` 2.
- They now see half-open, ACK and FIN-ACK scans, forged handshakes, sweeps for resolvers or from port 53, guessing from an
  IPv4 /24, and more kinds of DNS tunnel. A domain follows the Public Suffix List.
- The rules `rotating_sweep`, `rotating_port_scan`, `slow_guessing`, `subdomain_flood`, `encrypted_guessing`,
  `rotating_slow_scan` and `protocol_scan` are new, with the ids 1000020 to 1000026.
- Protocols are [known by their content](../crates/protocols/README.md#how-a-protocol-is-known), on any port. The count `unmarked_ssh_banner` is gone.
- Seine reads [logins](../docs/protocols.md#logins) in SIP, SMB, MySQL, PostgreSQL and Redis, and HTTP logins by Digest, by NTLM and
  to proxies. It reads HTTP, FTP and mail as real servers do, so odd spelling or padding hides nothing. A refusal that judges no
  credentials is no longer a failed login.
- [SSH](../docs/protocols.md#ssh) counts a connection's only try, and sees logins to Dropbear. A refused request for a prompt is no
  longer a failed login.
- Junk with a short TTL or a wrong checksum, and urgent bytes, [no longer hide a login](../docs/flows.md#streams).
- Seine [decodes](../docs/input.md#what-is-decoded) L2TP, TZSP, NSH, NFLOG, FabricPath, TRILL, Cisco's tags, and pseudowires without a
  control word. A segment-routed packet counts for its last segment.

### The rule language
- The [events](../docs/rules.md#events) `contact_made`, `contact_missed`, `key_refused`, `short_session`, `long_session` and
  `dns_answered` are new. `on datagram` matches patterns in UDP.
- Logins have the fields `password` and `repeated`, DNS events have `registered_domain`, and text has more members for names.
- `keep` bounds a table, and flows have the settings `contact` and `credentials`.
- A rule that keeps a `flow` in the store no longer sees one connection as two after a failover.

### Running a cluster
- `seine upgrade` switches a cluster to another build. From this release on, an upgrade loses no live frame, and worker nodes,
  forwarders and `alerts --follow` follow by themselves. `seine restart` does the same where it finds another build.
- `seine --version` adds a digest of the source, and the status names each peer that runs another build.
- `seine rules apply` with no flag renews the built-in rules, and keeps your own rules and settings.
- Every [problem](../docs/monitoring.md#problems) in the status has a stable kind, a metric and a shipped alerting rule. Lost frames,
  silent taps, wrong clocks, full spools and disks, unreadable checkpoints, dead worker nodes and skipped data are
  now problems. `seine acknowledge` closes the last two.
- Keepers and spools are [encrypted](../docs/security.md#data-at-rest), so no captured password is on a disk in clear.
- With five replicas, four keepers that return resume without the fifth.
- `seine keepers presume-lost` also works when the lost keeper had answered just before it died.
- Keepers work on disks with sectors of up to 64 KiB.
- [Files that overlap](../docs/input.md#files-that-were-ingested-before) what a source has accepted, such as a ring of captures that
  has lost its oldest file, count once. A file that differs in any byte of a frame is another file.
- [Synthetic traces](../testing/trace/README.md#lookalikes) hold honest hosts that look like attackers, and more kinds of attack.
  `lookalikes=0` gives the benign mix of 0.1.0, and `waves` spaces out the campaigns.
- `seine drill taps` puts live taps through faults, and [judges them](../testing/drill/README.md) against tcpdump's capture.

### Speed
- A cluster takes [nearly twice the CPU](earlier-figures.md#against-010) of 0.1.0, and one file is ingested at about a quarter of its rate.
  Check that yours has that to spare before you upgrade.
- Alerts come earlier during checkpoints, large snapshots and recoveries. Moving shards no longer stalls a pool that is behind.
- A `tls_hello` rule adds far less to the journal.
- A new cluster has [larger](../docs/operations.md#tuning) batches and caches, and a large one spreads checkpoints over all its keepers.
- `seine bench --suricata` also compares packets per second of wall time.

### Stored formats
Every format of 0.1.0 is still read. These are written in the version shown, and the rest are unchanged.

| What | Version |
|---|---|
| Commands and snapshots of the replicated groups, and messages between nodes | 2 |
| `cluster.json`, `charter.json`, `local.json`, `identity.json`, the forwarder's place and a keeper's new `layouts` | 2 |
| A replica's log and snapshot files, and a keeper's saved map, which are now encrypted | 2 |
| A shard's checkpoint, and the flows in it | 2 |
| A live tap's spool, which is new | 1 |
| Packet batches in the journal, and a source's state for resuming | 2 |

## 0.1.0
### Stored formats
A version of Seine refuses a format that it does not know.

| What | Version |
|---|---|
| A replica's log and snapshot files | 1 |
| Commands and snapshots of the replicated groups, and messages between nodes | 1 |
| Packet batches in the journal, and a source's state for resuming | 1 |
| Checkpoints: shards, flows and rule state | 1 |
| `cluster.json`, `charter.json`, `local.json` and `identity.json` | 1 |
| `authority.pem` and `credential.pem` | 1 |

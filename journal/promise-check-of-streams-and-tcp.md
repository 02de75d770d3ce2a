# Checking the promises after streams and the TCP engine
A model that wrote none of the code recorded what clients sent and got back while nodes failed, and held the record against the promises.
**The check is thin:** a quarter of an hour, on three cores of a shared machine, with an optimised debug build. Each run was made once.
The last commit checked, 5cbd8f84, has the same product code as da8f469e.

## The promises
| Promise | From | Judged by |
|---|---|---|
| The saved alerts are the reference's, field for field | [Guarantees](../docs/guarantees.md) | `detect` on tcpdump's capture of the wire, or on the same input. Where a tap missed frames, only the numbered frames and the named hosts are compared. |
| Each is saved once, and all readers see one log | The same | A follower, the file forwarder and each keeper's API |
| Each accepted packet counts once | The same | Rules that count numbered frames, and the checksums |
| 2 s when healthy, 15 s in recovery | The same | The follower's clock. An outage or a planned wait is left out of the delay. |
| Every other frame is counted | The same | The sender's count against the status, metrics and receipts |
| No timer gives up a tap's frames | [Live taps](../docs/live-taps.md) | No loss after a cut of about 30 s |
| Provisional alerts come after 10 s, and each is confirmed or withdrawn | [Provisional alerts](../docs/provisional-alerts.md) | A second follower |
| Standard output, syslog and HTTP get each alert at least once, in order | [Alerts](../docs/alerts.md) | Mock receivers |
| Only a flood is refused | [Operations](../docs/operations.md#floods) | Each source's counts, and the planted attacks |
| An upgrade loses no frame | [Upgrading](../docs/upgrading.md) | The outside check |
| Honest hosts are not named | [Built-in rules](../docs/built-in-rules.md) | Linux's TCP, and a generated day |

## Runs on a cluster
`load.py` sends about 5,000 frames a second over two live taps. Delays are the slowest when healthy, and in recovery.

| Commit | Run | Frames | Result |
|---|---|---|---|
| 66758bda | `load.py seed=7101 seconds=90`: 20 faults | 588,590 | Held: 1,973 alerts, 0.2 and 7.1 s |
| 66758bda | `load.py seed=7102 seconds=90 lossy=1 both=0.8 only=i_,x_,k_kill,k_wipe,w_kill`: 16 faults | 600,941 | Held: 0.2 and 13.2 s. The tap that was sealed lost 11,822 frames, all counted. |
| a9ef5932 | `load.py seed=7105 seconds=70 lossy=1 both=0.9 rest=1 only=i_standby,i_handover,x_crash,x_stop,k_all,k_wipe,k_cut`: 12 faults | 509,707 | **Failed: 33 alerts took over 15 s, and up to 20.1 s.** All 60,690 lost frames were counted. |
| a9ef5932 | `load-files.py 7104`: 75 killed ingests, and 46 faults or commands | 1,331,016 | Held: 88,470 alerts |
| 66758bda | Two waits, seed 7103 | 590,247 | Held: 1,955 alerts at every reader. All 433 provisional ones were confirmed. The longest pause was 10.2 s. |
| 5cbd8f84 | One wait, seed 7107 | 290,915 | Held: 1,107 alerts, 211 provisional ones, 10.2 s |
| da8f469e | A flood, seed 7106 | 13.5 million | 9.0 million frames of the flood were refused, and no other. The 1,229 alerts were the reference's, within 0.95 s, and no attack was missed. |
| 66758bda | From 0.5.0: `upgrade_in_place`, `upgrade_with_spool`, `upgrade_after_kill`, `logins_across_upgrade` | 230,529 | All held, with no frame lost: 1.3 and 5.6 s |
| 5cbd8f84 | From 0.5.0: `upgrade_in_place`, with three taps and a standby | 88,425 | Held: 309 alerts, 1.3 and 5.3 s |

- **A wait** is `load.py` with one tap cut off for about 30 s. A keeper is wiped or workers are killed in the wait, and both in the repair. The forwarders to
  receivers are killed in the wait, when they have nothing in flight, so no repeat was seen.
- **The flood** is 200,000 forged SYNs a second beside 60,000 honest frames, with keepers of 400 MiB. A worker is killed and a keeper wiped in it.
  Its script wrongly wanted `detect` to exit with 0, and got the 3 that stands for refused frames.
- **The late alerts** are those of a tap whose only ingress was dead for 16 s. Saved alerts wait for such a tap, as 0.5.0's manual says too.
  `load.py` reads no provisional alerts, and its limit was left as it is.

The scripts for the waits, the flood and Linux's TCP are not in the repository.

## Honest hosts
**The generated day fails.** On a9ef5932, `SEED=2381703938 cargo test -p seine-trace --test planted -- --ignored` finds 60 faults with one tap and 66 with three,
beside 13,931 and 13,934 attacks raised. It prints 20 of each. All 40 are honest look-alikes, named for `slow_encrypted_guessing` at port 993.
0.5.0 has this too. It and 5cbd8f84 print the same 11 false alerts, byte for byte, for three hours with no attack:

```sh
seine detect -r gen:seed=2381703938,rate=500,seconds=10800,taps=1,lookalikes=200,attacks=none
```

The likely cause, which is untested, is in the generator. `tls::mail_session` draws a new length for each login, also for a device that repeats one stale password,
and the rule tells guesses from a stale password by their lengths.

**Linux's TCP raised nothing.** 36 clients made 3,995 connections in the dialogues of FTP, POP3 and HTTP, over a loopback that lost 3% of packets. They used resets, reused
ports, tiny windows, keep-alives and tiny segments, against a backlog of 2. `detect` read 12 views of the 119,844 frames: whole, with 2 to 20% lost, one-way, seen twice,
with one direction up to 80 ms late, and cut at 96 bytes. No view had an alert in 0.5.0, in 66758bda, or in a9ef5932 with `tcp_evasion.threshold=1`.

## Not checked
- Overload of the CPU, floods other than of SYNs, and a flood on a live tap
- `reshape --tune`, `seal --silent`, networks, port blocks, incidents and silences
- A withdrawal of a provisional alert, and a lost spool folder
- Standbys on other machines, and the outside check's cases other than upgrades
- That evasions and logins after gaps are found, beyond the generator's attacks
- Real receivers, TLS to them, and their outage with alerts in flight
- Reordering that TCP itself sees, since the kernel has no netem
- The same faults on 0.5.0, five keepers, and any cluster older than three minutes

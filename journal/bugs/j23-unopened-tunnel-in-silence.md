# J23: a tunnel that is not opened passed in silence
**Found by** a trial of mirrors. VXLAN on an unlisted port, Teredo and CAPWAP hid a sweep with no warning and a green status.

**Cause.** Such frames decode well as UDP, so nothing counted them.

**Fix.** A source searches a sample of its frames for an IP packet within 96 bytes of the payload's start, in any protocol but TCP and ICMP.
If most have one, `detect` warns and the status shows `frames_undecoded`. No protocol was added, so the attacks inside are still missed.

**Cost.** One more decoding for each of the first 64 frames, thinning out to one in 1,021. Not timed. The estimate is not saved, and is in no count of the summary.

**Tests.** `a_tunnel_that_is_not_opened_gets_a_warning`, `a_tunnel_that_is_not_opened_is_named`, and `verdicts/unknown-tunnel-hides-all-in-silence.py`.

**ESP and TCP** were first left out, for fear of honest VPNs and uploaded captures. They now count: a tap that shows mostly ESP is mostly blind, however honest the VPN,
and the packets in an upload seldom end with a segment. Tunnels under half of a source's frames raise no warning.

## What the check of this fix found
| Script | Cause | Fix | Test |
|---|---|---|---|
| `commands/quiet-tap-with-*` | One sample stood for 1,021 frames, and was weighed against those of the last 30 s. | The gap between samples starts anew every 5 s, which costs up to 500 more decodings each time. | `a_sample_stands_for_few_frames_once_the_tap_is_quiet` |
| `verdicts/fragmented-unknown-*` | A first fragment is shorter than the packet inside it. | That packet may be as long as a jumbo frame, and the fragment counts for two. | `a_tunnel_that_is_not_opened_shows_in_its_fragments` |

In four or more fragments that was still under half. Middle fragments now count if a first one between the same addresses was a tunnel, in the same 5 s. The same test covers up to 15 fragments.
Weighing a first fragment by the length that it claims was rejected, since a few forged ones would then raise the warning. Many pairs of addresses can outnumber the samples, and are then counted as before.

**The check of the last fix** found that a tunnel which is opened once its fragments are joined was called unopened too, under a red status (`verdicts/opened-tunnel-*`). A first fragment now counts only if its header or ports are of no known tunnel.
Going by the protocol alone hid unknown kinds of GRE (`verdicts/unknown-gre-*`).

**The next check** found the same behind an extension header (`verdicts/opened-tunnel-behind-*`), which was skipped only once the datagram was whole. It is now skipped in a first fragment too,
so a fragmented ICMP error behind one is no tunnel either. The test is `an_extension_header_in_a_first_fragment_changes_no_warning`. It costs nothing.

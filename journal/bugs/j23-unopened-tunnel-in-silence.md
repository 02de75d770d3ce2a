# J23: a tunnel that is not opened passed in silence
**Found by** a trial of mirrors. VXLAN on an unlisted port, Teredo and CAPWAP hid a sweep with no warning and a green status.

**Cause.** Such frames decode well as UDP, so nothing counted them.

**Fix.** A source searches a sample of its frames for an IP packet within 96 bytes of the payload's start, in any protocol but TCP and ICMP.
If most have one, `detect` warns and the status shows `frames_undecoded`. No protocol was added, so the attacks inside are still missed.

**Cost.** One more decoding for each of the first 64 frames, thinning out to one in 1,021. Not timed. The estimate is not saved, and is in no count of the summary.

**Tests.** `a_tunnel_that_is_not_opened_gets_a_warning`, `a_tunnel_that_is_not_opened_is_named`, and `rules/unknown-tunnel-hides-all-in-silence.py`.

**Open.** Encrypted tunnels, tunnels over TCP and those under half of a source's frames raise no warning.

# K17: the horizon passed frames that were on their way
**Found by** the checks of live taps and of the record. A tap that started in an outage had its whole spool refused as `late` if it returned half a second after
another. And after `systemctl restart` of the only ingress, 654 frames of its first 0.8 s were refused.

**Cause.** A session starts at the horizon. After an outage the first tap's backlog took the horizon to the present at once. When the last source ended, the horizon
leapt a second past its last frame for the timers, which for a tap is ahead of the clock.

**Fix.** Each step of the horizon carries a limit (`control/hold.rs`). It stands for 2 s after an unheard tap returns, and passes that last second half a second
behind the clock. A hold in the ingress would not do: a journal can take the backlog while control still has no leader.

**Cost.** Alerts after a cut, a crash of an ingress or a lost leader of control come 2 s later, or up to 3.2 s under a new leader. The last alerts after the last
tap's end take up to 1.5 s longer.

**What remains.** Control cannot wait for a tap of which it has never heard. One that returns over 2 s after the others still loses the frames that time has passed.
The hold does not draw an outage of under 15 s out beyond 13 s, so after one of 11 to 15 s a tap that started in its first seconds can lose those.

A hold of 10 s was tried, and undone. `taps/tap-that-joins-late-*` held with it, but every recovery then took that long and showed `alerts_late`, and a tap that came later still lost as much.

**No fix is possible.** Take two runs that differ only in a tap which starts while no keeper can hear it. Until its first word, every keeper has the same input in both. In the run without it,
alerts must be saved within the promised delay, so they are saved in the other too. But its frames can undo them, as when it carries the answers to what looked like a scan, and a saved alert
is final. So a hold only moves the edge, and every recovery pays for it. A tap that control knows to be open is waited for without end.

Taking the late frames at the horizon's time was tried too. The script held, but a tap that was cut off for 85 s then had a scan dated 85 s late, and a host that kept under the
threshold was named, since all its tries fell into one window. Keeping their intervals instead would put the tap ahead of the clock by as much, and part its frames from those of other taps.

**Tests.** `a_tap_that_starts_in_an_outage_loses_no_frame_though_it_returns_last` and `the_only_tap_has_no_frame_refused_after_a_restart`. The simulator's checker
excused `late` frames for a second after any end, and now does so only where another source moves time on.

**A second cause.** `live/tap-started-in-outage-loses-spool.py` then failed once in CI. A hold began only for a tap that the leader had seen as away, and a new leader can hear a tap before
its first look. That look now takes every tap for missed. The race was found by reading, and was too rare to show on demand.

## Elections
**Found by** the check of the record. A tap that started as control's leader crashed had its first second refused. And where no tap had been open, a new one moved time at once, past another's spool.

**Cause.** Time stood only after an outage that an open tap had been through. But a new leader tells no time for up to 1.2 s, so no tap can register then.

**Fix.** Time stands while a new leader tells none, and as long again, up to half a second. If all sources had ended, it stands as after an outage.

**Cost.** In a cluster with taps, alerts wait up to 1.7 s after control's leader is lost, and a new source up to 3.2 s if all had ended.
A fixed 1.7 s was tried first, and made a healthy handover late.

**What remains.** A cluster that has never had a tap does not wait.

**Tests.** `taps/tap-that-starts-at-an-election-*` and `record/new-tap-ends-the-wait-*`.

## A slow start beside a running tap
**Found by** two checks of the record. A tap that started while it was cut from control's leader had 0.4 s of frames refused, and one at a round trip of 80 ms up to 1.1 s.

**Cause.** The horizon is 0.1 to 0.3 s behind the clock, and a session had to open within that. A way through other keepers was sought only after 0.45 s or more. And from a tap's
first word, its clock readings, the choice and the claim took up to five more exchanges while time went on.

**Fix.** Until control first answers a tap, its first probes come 5 ms apart, so it asks for a relay after 20 ms. Time stands from that first word until the source is open, for at most half a second.
Quicker probes alone still lost a scan in half of the runs on a crowded machine.

**Cost.** Alerts wait for those exchanges when a tap starts, mostly under 0.1 s. A starting tap dials every holder of control, and may send its first call through a relay.

**What remains.** The first word itself takes three or four round trips, and by the argument above nothing can wait for that. At 80 ms it still costs 0.05 to 0.25 s (`taps/distant-tap-*`). To capture only from then on would hide the loss.

**Tests.** `a_tap_that_starts_while_it_is_cut_from_the_leader_loses_no_frame`, `a_tap_that_takes_long_from_its_first_word_to_its_session_loses_no_frame` and `taps/tap-that-starts-* cut`.
The simulator's checker excuses frames that come before a joining source's session, so random runs could not show it.

The case `cut` held in 18 of 18 runs, but is still a race of about 0.1 s. So it stays in `open.txt`, and the simulator's tests guard the fix.

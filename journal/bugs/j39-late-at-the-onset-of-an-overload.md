# J39, N32: alerts are late at the onset of an overload
**Open, and later than before**, since [K15](k15-shedding-on-a-forecast.md) was mended.

**Found by** the outside check: `crowd_overload` took 15.6 to 31.5 s. `live/starved-worker-makes-alerts-late.py` shows the same.

**Cause.** An accepted frame must be applied. At k times the top rate, a lag of L has k × L of work queued behind it.

**Why no threshold mends both.** To keep 15 s at k = 3, refusals must begin at a lag of 5 s, and at k = 10, as in `crowd_overload`, at 1.5 s. Until then that run looks
the same as a worker that stutters for a few seconds, or a burst, which must cost no frame. A frame cannot be had again, so the delay gives way.
The script also wants every scanner named, which no refusal can give.

**Not tried.** A tap could keep its frames in the spool, with a second or so in the journal, and refuse at the spool's head what has waited 10 s. That would bound the delay at
about 10 + k seconds. But a spooled chunk is thinned, counted and encoded already, so it would have to be taken apart by group of pairs, and the short window would itself
slow a cluster with a high latency.

**Cost.** In 60 simulated overloads the slowest alert took 15 to 29 s at 1.5 times the top rate, 19 to 31 s at twice, and 30 to 50 s at three times. The limit had been 14 s.

**Tests.** `known_issue_alerts_are_late_at_the_onset_of_an_overload` in `testing/sim/src/shedding.rs` keeps that limit. The seeds now require that refusals begin after 10 s and before any
alert is 14 s late, and `alerts_are_on_time_again_in_an_overload_that_lasts` that the delay comes back.
A check of that change found that nothing then bounded the onset, so the seeds also cap it, at 14 s × (k + 1).

# A second tap halved the thresholds of `flood_source` and `amplifier`
**Found by** a review of the checks that 0.7.0 had changed: two tests left out `try_repeated` and `service_datagram`. With two taps, 600 packets a second were named as a flood.

**Cause.** A flood repeats one packet, so these events could not leave out what looks like a copy.

**Fix.** They go by place. In each direction of a flow the first source counts, until it has been silent for one skew. A flow's first packet is noted too, or its copy would be its first repeat, which adds a fifth to a flood of new flows. The notes are among the sightings, so no format changed.

**Cost.** Two look-ups for each new flow and each such event, only while a network is named. A flow that is sprayed over several taps packet by packet counts with one tap's share. Copies within one source still count.

**Tests.** `a_packet_that_several_taps_show_counts_once`. `a_second_tap_changes_no_event` has both events again.

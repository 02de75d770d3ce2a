# A second tap halved the thresholds of `flood_source` and `amplifier`
**Found by** a review of the checks that 0.7.0 had changed: two tests left out `try_repeated` and `service_datagram`. With two taps, 600 packets a second were named as a flood.

**Cause.** A flood repeats one packet, so these events could not leave out what looks like a copy.

**Fix.** They go by place. In each direction of a flow the first source counts, until it has been silent for one skew. A flow's first packet is noted too, or its copy would be its first repeat, which adds a fifth to a flood of new flows. The notes are among the sightings, so no format changed.

**The first version went by place alone.** A tester sent one flow over two links in turn: half of its requests were left out, and an honest service was named. Datagrams that differ now count apart, and a request counts unless its ID proves it a copy.

**Cost.** Two look-ups for each new flow and each such event, only while a network is named. A flood of equal packets with no IDs that is sprayed over several taps counts with one tap's share, even if that tap only samples. 0.7.0 counted it whole. Copies within one source still count.

**Tests.** `a_packet_that_several_taps_show_counts_once`. `a_second_tap_changes_no_event` has both events again.

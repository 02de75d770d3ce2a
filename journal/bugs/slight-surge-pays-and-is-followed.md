# A slight surge paid for others, and took a tap's time
**Found by** a slice of the day on ten machines, at 4c152b40: 4.8 Mpps on five taps, with 770,000 forged SYNs a second from second 110 to 170.

**How it showed.** The resolvers' DNS was refused from second 188 on, for 90 s and more: 1.7M honest frames. From second 112 on the taps were short of CPU, fell 11 s behind beside idle workers, and dropped 70M frames. The flood was cut only after 15 s.

**Cause.** With no past, the resolvers' queries and the day's scanner are surges from a tap's first second, for 15 minutes. Together they had 3.6% of the work. No rule asked how large a surge is:
- When the flood's state crowded the disks, every surge was refused. A cut likewise made the largest surge pay, however small.
- Any trial made each surge that was not of SYNs *followed*, so that its conversations would be known, and that never ended. At the spool's exit, following one set means decoding and sorting every frame, at about 500 ns each.
  A flood of SYNs was followed there too once it neared the memory's room, though nothing that is learnt spares a SYN.

**Fix.** A surge is *slight* if it has under a tenth of the other work, unless it is one of many alike that have a third of all together. It then neither pays nor is followed.
For the disks, surges pay only if they have that third, and then only those with a quarter of the largest's work. Sets are compared by their means of a second: a batch has about six samples of such a set,
and one batch in 5,000 would have shown a tenth. Following ends with the trial and its cut, and SYNs are not followed at the spool's exit.

The first version asked only for a tenth together, for time and disks alike. On the next slice plain surges had 7% of the work, and DNS was refused for 2 s on each tap. At full size they had 15%, and were refused for the disks with no flood at all.

**Cost.** A flood with under a third of its tap's work is no longer refused for the disks. If it fills them, alerts wait as for any other traffic.

**Tests.** `a_surge_that_is_a_slight_part_of_the_work_neither_pays_nor_is_followed`, `nor_do_several_that_have_a_fifth_of_it_together` and `no_spooled_frame_is_looked_at_for_a_flood_of_syns_that_is_not_refused`.

# A second tap's SYN named an honest client
**Found by** a check with two taps of the same frames: 570 answers and 30 refusals raised `address_scan`.

**Cause.** The copy of a SYN replaced its closed flow, which was then reported at once. So refusals overtook answers. A tap that showed only the SYN also added a `contact_lost` and an `attempt_failed`.

**Fix.** The copy starts no flow. It opens a closed one again, and leaves a failed one alone. The table of copied flows is gone.

**Cost.** A real second connection on the same ports within 250 ms has the first one's `flow`.

**Test.** `a_copy_does_not_hasten_a_contact`, which failed with a contact at 0.1 s, not 1 s.

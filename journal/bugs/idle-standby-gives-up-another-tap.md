# A standby with nothing to send gets another tap given up
**Found by** the script `live/idle-standby-gives-up-another-tap.py`. 13,900 frames that were safe in a spool were refused as `late`.

**Cause.** A spool counted as half full by the chunks that it keeps only for a seam.

**Fix.** Only chunks beyond the journal's mark count, and only while the ingress knows that mark. A source is not short of room while another of its ingresses has enough.

**Test.** `a_standby_whose_frames_are_all_in_the_journal_gets_no_tap_given_up`

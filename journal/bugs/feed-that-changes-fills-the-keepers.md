# A feed that changes filled the keepers' memory
**Found by** the second check of the core of 0.7.0.

**How it showed.** With 480 kB of rules, 100 loads of a list took a keeper to 377 of 256 MiB, and it grew on.

**Cause.** Each load is a version of the rules, whose text a store keeps until all its images have passed it. Only reports paid for images, and a quiet cluster has none.

**Fix.** **In part.** A store with over 2 MiB of earlier rules renews its images within a minute, as after a burst. So the growth ends, but a minute's versions are still not charged: the script loads one in 0.8 s, and now levels off at 329 MiB. Versions should share their text, as in control.

**Cost.** More images while a list changes often.

**Tests.** `overload/feed-that-changes-takes-keepers-past-their-memory.py`, which still fails.

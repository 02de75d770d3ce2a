# The API found no alert for a Community ID with a plus
**Found by** the check of 0.7.0 as a user, for 12 of 40 ids.

**Cause.** An unescaped plus arrives as a blank, which parted the id into two words.

**Fix.** `subject` puts the plus back wherever that makes a whole id, by the history's own reader.

**Test.** `history/api-misses-a-community-id-with-a-plus.py`.

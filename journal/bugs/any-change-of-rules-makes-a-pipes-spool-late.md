# Any change of rules makes a pipe's spool late
**Found by** a check of the real cluster. After a seal and a new threshold, 300 spooled frames were refused.

**Cause.** The spool compared the rules' numbers, and not what they read.

**Fix.** It keeps the rules that its batches were thinned for, and compares their needs.

**Test.** `new_rules_cost_its_frames_only_if_they_read_more`

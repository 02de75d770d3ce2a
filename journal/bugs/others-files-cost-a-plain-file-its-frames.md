# Another program's files cost a plain file its frames
**Found by** the check of [the fix for shared disks](hot-scanner-stalls-a-file-on-shared-disks.md), which had caused it.

**How it showed.** With 100 of 600 MiB free for 25 s, 248,515 frames of HTTPS were refused as a flood.

**Cause.** As the room nears nothing, any 500 flows a second would fill it.

**Fix.** For the 5 minutes in which the room may come back, a file is judged as a tap is: a flood must start a flow with one in eight of its frames. That is [now a third](hot-scanner-stalls-a-file-on-shared-disks.md#the-stall-that-was-left).

**Test.** `overload/others-files-*`.

# J22: a few hidden frames were in no count on a busy link
**Found by** the check of recorded faults. An XDP program dropped 30 frames among 20,000 a second, and nothing counted them until the link was quiet.

**Cause.** The audit waits 20 ms between the interface's count and the capture's, for frames on their way. The frames of that wait cover up as many hidden ones.

**Fix.** It also compares the two with no wait. An excess that lasts for 25 looks is no queue, provided that the capture stood still at one of them.

**Cost.** Such frames count after 2.5 s.

**What remains.** A card may count frames that it holds back for its next interrupt. That is a queue which stands still, so a card keeps the wait. Nothing here can show how long real cards hold them.
`known_issue_a_busy_card_covers_up_a_few_hidden_frames` shows the wait.

**Tests.** `a_few_hidden_frames_are_found_on_a_busy_link_…`, and `taps/few-hidden-*`.

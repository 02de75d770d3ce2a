# A member that settles by hearsay lets its old disk vote (open)
**Found by** a second reading of rejoining, and shown in the groups' rig. It was not tried on real processes.

**How it showed.** Member 2 started empty on a second machine while it was cut off from member 3, and committed with member 1. Then it returned on its first machine, of the same boot. It and member 3 elected a leader that lacked the entry.

**Cause.** Since 613d2a85, [a member may settle on answers that another passes on](restarted-keeper-lacks-a-witness.md). Member 3 thus never heard the second run, and vouched for the first. A newcomer can inherit that note.

**Failed attempt.** Taking `best_of_all` out again was built, and is not in. Its test was wrong, since members 1 and 3 may elect a leader anyway: it must ask whether member 2 votes.
The change also redrew the simulator, where two tests then failed, untraced: `taps_stay_within_a_tenth_…` at 0.19 s, and `checkpoints_are_taken_though_…` with a trim that was 1.2 s off.

**Left to try.** Take it out with those two mended, or pass the asker's run on to the silent voters.

**Tests.** `known_issue_hearsay_revives_a_memo` and `…_through_a_newcomer`.

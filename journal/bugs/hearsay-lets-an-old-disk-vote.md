# A member that settled by hearsay let its old disk vote
**Found by** a second reading of rejoining, and shown in the groups' rig. It was not tried on real processes.

**How it showed.** Member 2 started empty on a second machine while it was cut off from member 3, and committed with member 1. Then it returned on its first machine, of the same boot. It and member 3 elected a leader that lacked the entry.

**Cause.** Since 613d2a85, [a member may settle on answers that another passes on](restarted-keeper-lacks-a-witness.md). Member 3 thus never heard the second run, and vouched for the first. A newcomer could inherit that note.

**Fix.** An answer carries what its sender has noted of its peers' runs, and that is passed on too. Hearsay settles a run only if a majority of the voters, not counting itself, have noted no other line of it.
That is what the other ways to settle leave behind. A newcomer also drops the notes that it was told before any member started.

Where notes of another line bar the asker, the hub tells their holders to forget them, and they answer again. To drop a note is safe however late that word comes.

**Failed attempts.** Taking hearsay out stops a star. Passing the asker's run on to the silent voters was not built: a late copy of that word could bring back a note that a newer line had replaced.
At first nobody was told to forget. A second reading then showed, on real processes, that a barred member may have the longest log, so that the star waited until the cut healed.

**Cost.** About 12 bytes for each peer in an answer. A barred member settles a heartbeat later.

**Tests.** `hearsay_is_safe_only_if_…` visits every state of the model of lines, with two machines, reboots, forgetting and newcomers, for 3 to 5 voters. It finds the loss if all hearsay is trusted.
In the rig: `a_memo_is_void_once_another_machine_has_settled_by_hearsay`, `a_newcomer_is_no_witness_for_a_memo_that_hearsay_…` and `a_star_goes_on_…`. On real processes: `keepers/star-waits-for-a-barred-spokes-log.py`.

# A member that settled by hearsay let its old disk vote
**Found by** a second reading of rejoining, and shown in the groups' rig. It was not tried on real processes.

**How it showed.** Member 2 started empty on a second machine while it was cut off from member 3, and committed with member 1. Then it returned on its first machine, of the same boot. It and member 3 elected a leader that lacked the entry.

**Cause.** Since 613d2a85, [a member may settle on answers that another passes on](restarted-keeper-lacks-a-witness.md). Member 3 thus never heard the second run, and vouched for the first. A newcomer could inherit that note.

**Fix.** An answer carries what its sender has noted of its peers' runs, and that is passed on too. Hearsay settles a run only if a majority of the voters, not counting itself, have noted no other line of it.
That is what the other ways to settle leave behind. A newcomer also drops the notes that it was told before any member started.

A star still goes on. Those that rebooted have no notes. Those that did not are of the line that the others noted, and where they are enough to bar a rebooted one, they are a majority with the hub.

**What is left.** A second reading found that the barred one may have the longest log. If the hub has rebooted too, that log is its floor, and the star waits until the cut heals, as on 6cdc6deb (`known_issue_a_star_waits_…`).
Not built: the hub tells the others to drop their notes of an asker of another line, and asks them again. To drop a note is safe however late the word comes.

**Failed attempts.** Taking hearsay out stops the star. Passing the asker's run on to the silent voters was not built: a late copy of that word could bring back a note that a newer line had replaced.

**Cost.** About 12 bytes for each peer in an answer. In a star, a member that has rebooted while the others have not waits until the cut heals, and the others go on without it.

**Tests.** `hearsay_is_safe_only_if_…` visits every state of the model of lines, with two machines, reboots and newcomers, for 3 to 5 voters. It finds the loss if all hearsay is trusted.
In the rig: `hearsay_settles_no_second_machine_…`, `a_memo_is_void_once_another_machine_has_settled_by_hearsay`, `a_newcomer_is_no_witness_for_a_memo_that_hearsay_…`, and `a_star_goes_on_whichever_of_it_reboot`.

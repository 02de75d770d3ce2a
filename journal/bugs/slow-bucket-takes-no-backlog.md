# A backlog that took over 30 s to upload was never stored
**Found by** the check of the flow history of 0.7.0, on a link with twelve times the room that the traffic needed.

**Cause.** `object_store` gives a whole request 30 s, and the archiver repeated the same commit.

**Fix.** A body of 64 KiB or more goes through a second client with no such limit. It gets 30 s, and a second for each 64 KiB, which doubles after each that runs out. Reads of files do the same. The client's `read_timeout` is no help, since an upload reads nothing until its end. Parting the commit would not have helped merges.

**Cost.** A large upload into a connection that has silently died is given up later: after 8 minutes for a full commit. The archiver is named and passed over after 30 s as before.

**Test.** `history/slow-bucket-never-takes-the-backlog.py`.

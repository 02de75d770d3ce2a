# A file's flood of fragments filled the memory before it was refused
**Found by** `overload/forged-syns-blind-the-cluster.py fragments`, in a full run of the tests. Four at once, it then failed in 3 of 24 runs of 3b77f242 and 1 of 4 of 4c152b40, and in none of 9 of 0.7.0.

**How it showed.** The flood was refused only after 376,834 frames, which took 104% of the memory for state. A second file then lost frames, and its five sweeps went unnamed. In the runs that held, state stood at 91 to 95%.

**Cause.** A file's credit took each byte of journal for at most 16 of state. A lone fragment ships 31 bytes and takes 648, so the frames under way could fill 1.3 times the room. Only the window of batches bounded them.
0.7.0 has the same sums, and stopped at 266,000 to 306,000 frames. We did not trace why it had fewer under way.

**Fix.** The credit also goes by the state that the census expects of this file's frames. Those under way may take a third of the room.

**A wrong guess.** Control reads the memory only every 50 ms, so we had it read again at each save. The script still failed in 1 run of 12.

**Cost.** Where memory is short, a file of SYNs or fragments has half to two fifths of the credit that it had. That only makes it wait. It was not timed.

**Test.** That script, which then held in 24 runs of 24 and accepted 277,000 to 326,000 frames. It shows the bug only by chance, and no scene of the simulator does.

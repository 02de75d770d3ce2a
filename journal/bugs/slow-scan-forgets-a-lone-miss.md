# `slow_scan` forgets a miss that stays alone for a minute (left)
**Found by** the check of rules. `testing/bugs/rules/slow-scan-forgets-a-lone-miss.py` shows it: 201 misses are needed instead of 200.

**Why it stays.** A lone miss is what each source of a forged flood leaves. Keeping it for the window would make that state 15 times as large, and a store that is full refuses
traffic, which loses whole alerts. A scanner gains one miss for each minute in which he keeps silent, so at most 14 in a window. Starting the count at one would name 199 misses.

**Tried again with typed rows,** by taking `forget` out of the scan rules. `seine detect` read 900 s of 10,000 forged SYNs a second, once each way on a busy machine.
Its memory peaked at 183 MiB instead of 95, and it took 106 s instead of 71. At a million a second that is 9 GiB more, so the flood would be refused much sooner. It stays.

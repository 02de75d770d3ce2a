# `slow_scan` forgets a miss that stays alone for a minute (left)
**Found by** the check of rules. `testing/bugs/rules/slow-scan-forgets-a-lone-miss.py` shows it: 201 misses are needed instead of 200.

**Why it stays.** A lone miss is what each source of a forged flood leaves. Keeping it for the window would make that state 15 times as large, and a store that is full refuses
traffic, which loses whole alerts. A scanner gains one miss for each minute in which he keeps silent, so at most 14 in a window. Starting the count at one would name 199 misses.

# A ring that had lost its oldest file could not be replayed with its receipt
- **Found by** the check of clients. `seine detect` exited with 1 and skipped none of the listed refusals, also with every later receipt. 0.4.0 did not have it.
- **Cause.** The replay waited for the receipt's first file.
- **Fix.** An input that begins with a later listed file is numbered from there, and exits with 3 for the earlier frames. Each file from there on must still match.
- **Test.** `files/receipt-of-a-pruned-ring-is-rejected.py`, which fails without the fix.

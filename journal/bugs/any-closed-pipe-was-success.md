# A receipt's closed pipe made a failed ingest exit with 0
**Found by** the check of the clients, with `--receipt >(cmd)` and a damaged capture. Nothing was printed.

**Cause.** Any broken pipe counted as a reader like `head` that has had enough, and the receipt was written before the report.

**Fix.** Only a closed standard output counts so. The report is printed in any case, and a lost receipt is a failure.

**Test.** `files/receipt-to-a-closed-*`.

# The forwarder misread three of its targets
**Found by** the second check of clients and connectors of 0.7.0.

**How it showed.** An HTTP receiver's `{"Success":false}` or `{"ok":0}` confirmed alerts that it had not stored. A receiver of incidents never heard that an active host had been broken into. `--to /dev/stdout` hung in silence.

**Cause.** Failures were compared by case, and only `false` denied. An incident's stage left `broken_into` out. A pipe was read as the file that the forwarder keeps.

**Fix.** The answer is read in lower case, and `0` and `"false"` deny too. The stage has that fact. A target that is no plain file is refused, with the advice to use `-`.

**Cost.** None.

**Tests.** `delivery/http-failure-in-another-spelling-*`, `delivery/forwarded-incident-hides-a-break-in.py` and `delivery/forwarder-hangs-on-a-pipe-*`.

# A forwarder of incidents spoiled the file of alerts

**Found by** the check of clients and connectors.

**How it showed.** It appended its lines, and the other forwarder could not start again.

**Cause.** It took no lock, and did not look at the file. The provisional file's forwarder did not look either.

**Fix.** All three reserve their file in one way, and refuse one of another kind.

**Test.** `claim::incidents_and_provisional_alerts_stay_out_of_a_file_of_alerts`.

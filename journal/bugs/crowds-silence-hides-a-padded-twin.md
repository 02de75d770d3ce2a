# A crowd's silence hid one whose subject differed in outer blanks
**Found by** reading.

**How it showed.** A silence for the user `root` also hid the incident of `root ` and of ` root`.

**Cause.** Targets were compared without their outer blanks, since the table and the console's form lost those.

**Fix.** They are compared whole. The form sends the target as it is, and tables put one with outer blanks in quotes.

**Test.** `a_crowds_silence_hides_no_other_incident_of_its_rule`.

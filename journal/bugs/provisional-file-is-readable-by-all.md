# The provisional file was readable by all

**Found by** the check of readers and connectors.

**How it showed.** It had mode 0644.

**Cause.** It was made with no mode.

**Fix.** All three kinds of file are made with 0640.

**Test.** `provisional::others_may_not_read_it`.

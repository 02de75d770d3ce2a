# A failure in other JSON confirmed a batch that the receiver had dropped
**Found by** the check of clients and connectors, with a mock receiver that answered 200.

**Cause.** Only one plain object was read, at its top. What did not parse passed for success.

**Fix.** Lines, arrays and gzip are read, and one level below a top that claims no success. Half a surrogate pair spoils nothing. JSON over 10 MiB confirms nothing, so the batch shrinks.

**Test.** `an_answer_confirms_only_with_a_2xx_and_no_errors`.

# With a `mark`, the API took a `from` past the log's end
**Found by** the check of the clients. It answered 200 and handed the offset back.

**Cause.** A search checks one mark, and the given one took the place of the offset's.

**Fix.** If the log is shorter than `from`, the search runs again with that alone.

**Test.** `delivery/api-offset-*`.

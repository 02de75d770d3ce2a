# K26: `--more` with two sources never returned
**Found by** the check of clients (`files/more-with-two-sources-*`).

**How it showed.** One source's files ended 39 s before the other's. The run stood still for good, and so did the loop around it.

**Cause.** The first source held time for its next file. The second waited for credit, which only that file could free, and only the next run would bring it.

**Fix.** Once the cluster has had nothing to do for a second, a run with `--more` goes on past its credit, as far as memory has room for what it has sent. That also frees a loop
which gives each source its own run. If the room ends while another of the run's sources is done, the run stops with an error and can be resumed.
To stop at the credit every time was rejected: a loop that gives files by name would be refused from then on.

**Cost.** The journal may hold more than `file_credit_bytes` of such a source.

**Not covered.** A run of one source that has used the room still waits, since another process may bring the file that it waits for.

**Tests.** `ingest::a_run_with_more_to_come_returns_though_another_source_holds_time` and `ingest::a_run_stops_where_only_its_own_next_file_could_make_room`.

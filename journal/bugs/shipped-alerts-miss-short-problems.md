# Two shipped alerts were silent while their problem was real

**Found by** the check of deployment, as leads.

**How it showed.** `SeineKeeperDown` cleared when a second keeper failed, and nothing fired for 30 s. `SeineEventsWithheld` missed a problem of 8 s between two scrapes.

**Cause.** Both went only by the problems that control names at the moment of a scrape.

**Fix.** The first keeps firing for a minute, by which time `SeineUnreachable` does. The second also fires when the count of withheld events rises.

**Cost.** The rules need Prometheus 2.42, and both alerts clear up to a minute later.

**Test.** The last two of `deploy/prometheus/seine-rules.test.yml`. Without the fix, 7 of 10 evaluations have an alert in the first, and the second has none.

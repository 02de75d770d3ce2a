# A second login to Redis shifted the verdicts
**Found by** the check of the rules: `field/redis-verdicts-*`.

**Cause.** The reader ends at a login. The next AUTH woke only the client's side, since `+OK` was probed only at the start. So it stayed in the queue, and took the next refusal.

**Fix.** Every reply that a login can get is probed anywhere. Ingress already shipped them. The client's other requests are not all read, so such a `+OK` may be for one of those.
It takes its login off the queue, and is a success only once a refusal has shown the pairing.

**Cost.** A connection that writes keeps a reader. A second success with no refusal before it is still not reported, and neither is a first one after writes as the default user.

**Test.** `a_login_to_redis_takes_no_other_reply_than_its_own`.

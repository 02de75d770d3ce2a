# A resolver was named for following its client's alias
**Found by** a tester, with unbound and dnsmasq. A subscriber asked for an unlisted name that was a CNAME of a listed one. `listed_contact` named the resolver, and not the subscriber. 0.6.0 had it too.

**Cause.** A resolver was excused only for an entry that it had been asked for, and nothing read the names in an answer.

**Fix.** `dns_referred` has each alias's target, and each server of a referral. A resolver may look up what it was led to, or has passed on. With the alias in its cache it asks first, so it is judged 1 s later. The client that gets a listed target is named.
Sparing every busy resolver would have needed no more bytes. But one query would then make any bot a resolver.

**Cost.** While a list is loaded, ingress ships a response up to its last alias or referral. Not measured.

**The first version hid two look-ups,** which a tester found. A listed domain's referral to its own server excused the host that had asked for it, and of several queries in one segment only the last was judged.

**Left.** A resolver that has the referral in its cache is named when it looks up a listed name server again.

**Tests.** `resolvers::` in `detect/tests/everyday`, and `verdicts/resolver-is-named-*`, `referral-excuses-*` and `pipelined-query-*`.

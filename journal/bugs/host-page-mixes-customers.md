# A host's page and its evidence mixed customers
**Found by** the check of the console of 0.7.0. "10.0.0.5 in zone 100" also showed the flows and names of zone 200.

**Cause.** Links carried only the address, and the page had no zone. An alert's client behind NAT led to the whole address.

**Fix.** Links carry their alert's or incident's zone and block of ports. The page shows its zone and has a field for it, and keeps to it for alerts and peers. The API and the command refuse a page or evidence with flows of several zones.

**Test.** The browser's `customers.test.mjs`.

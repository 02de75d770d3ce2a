# A login in clear hid behind a record's header
**Found by** the review of 0.7.0 against 0.6.0, which read it.

**How it showed.** A client sent a server in clear on a port of TLS a body that started as a record, and its login in the same segment. There was only an anomaly, so a break-in after others' guesses raised nothing.

**Cause.** Such a segment was bulk, which was not searched.

**Fix.** Bulk that goes to a port of TLS is searched for the signs of a login, and shipped if it has one.

**Not fixed.** A client that takes a port of TLS as its own makes its segments look like downloads. They are a quarter of all real packets, and uploads a sixtieth. Such a login still gives only the anomaly, and so does one whose sign a segment's end cuts.

**Cost.** Ingress scans full uploads.

**Tests.** `a_refusal_of_a_request_that_passes_for_ciphertext_is_read_or_an_anomaly` and the two after it, which pinned the anomaly for both cases and now require the verdict for uploads.

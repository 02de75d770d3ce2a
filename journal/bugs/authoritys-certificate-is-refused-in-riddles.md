# A receiver's self-signed certificate was refused with no usable reason

**Found by** the check of deployments, as a lead.

**How it showed.** With a certificate from plain `openssl req -x509`, `forward --ca` said only `CaUsedAsEndEntity`.

**Cause.** That command makes an authority's certificate, which the TLS library lets no server show. The HTTP client takes no other verifier.

**Fix.** The message names the cause and the remedy. Nothing is lost meanwhile.

**Test.** `a_certificate_with_openssls_default_constraint_is_explained`.

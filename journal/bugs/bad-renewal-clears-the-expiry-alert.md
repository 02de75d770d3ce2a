# A bad renewal cleared the alert on an expiring credential

**Found by** the check of deployment, config files and feeds.

**How it showed.** The keeper went on with its old credential, but the alert cleared.

**Cause.** The metric read the file.

**Fix.** It has the credential that new connections show.

**Test.** `http::a_bad_renewal_leaves_the_expiry_of_the_credential_in_use`.

# J61: a sealed tap raised `suspect_login`
**Found by** the stress check of 16 taps, one of which is killed and sealed.

**How it showed.** Alerts that were not planted. They named real guessers, whom the whole traffic names as `guess_succeeded`. But a scene showed that a device with a stale password is named in the same way.

**Cause.** With the client's side lost, a verdict has no credentials. Each refusal then counted as a new guess, and the blind spots covered no login.

**Fix.** A verdict with no user, no password and no whole handshake counts as `repeated` wherever a loss can explain that.

**Cost.** A guesser whose requests all passed the missing tap goes unnamed until that returns.

**A loss after the handshake** was not covered at first. Now a refusal with no user and no password is excused there too, outside SSH and VNC, which never show either.
`a_refusal_whose_request_was_lost_after_the_handshake_…` tests it. A loss that leaves no blind spot is not excused, since a guesser can disguise its requests.

**Test.** `a_stale_password_is_no_guess_…`. Without the fix it names `10.51.0.1`.

# K33: a repeated COOKIE ECHO hid an SCTP scan
**Found by** the check of field use, with `nmap -sZ -g 2905`. `testing/bugs/verdicts/sctp-repeated-cookie-hides-a-scan.py` shows it.

**Cause.** `weigh` in `crates/flow/src/contact.rs` takes the opener's second COOKIE ECHO for a contact. To a rule that equals an association that is seen one way.

**Fix.** The flow remembers that it began with a COOKIE ECHO, in a bit that only TCP used, and a further one makes no contact. It costs nothing.

**Test.** `an_sctp_contact_takes_more_than_half_a_handshake` in `crates/flow/tests/flows/contacts.rs`.

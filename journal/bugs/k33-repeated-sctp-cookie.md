# K33: a repeated COOKIE ECHO hides an SCTP scan (open)
**Found by** the check of field use, with `nmap -sZ -g 2905`. `testing/bugs/field/sctp-repeated-cookie-hides-a-scan.py` shows it.

**Cause.** `weigh` in `crates/flow/src/contact.rs` takes the opener's second COOKIE ECHO for a contact. To a rule that equals an association that is seen one way.

**What a fix needs.** None was tried. The flow must remember that it began with a COOKIE ECHO, in a bit that only TCP uses, and the opener's next one must then make no contact.

# An anonymous login behind a missed USER was suspect (J52)
**Found by** a second reading of [the argument](hosts-that-look-alike.md) that it had no fix.

**Cause.** The gap dropped the user's name, so no rule could excuse the login.

**Fix.** While FTP's user is unknown, a 331 or 230 that starts by greeting a guest names it `anonymous`. A server whose replies are the same for all still gives no sign.

**Test.** `a_reply_names_the_guest_whose_user_was_missed`.

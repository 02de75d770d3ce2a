# A loss excuses only a login whose request was not seen

**The problem.** After a one-way tap was retired, none of ten SSH guessers on another tap's remote mirror was named (`logins/retired-tap-*`). 6cdc6deb named them.

The blind spots *inferred* that a login's client side was missing, from an empty user and `spoofable`. SSH never shows a user, and everything on an unnamed remote mirror is `spoofable`.

| Option | Result |
|---|---|
| Exempt SSH and VNC | Not built. It leaves the inference in place for every other login with no user, such as those under TLS. |
| End the absence at a seal | Not built. A tap that is only stopped would still hide them, and clients whose answers it carried would be named as scanners. |
| **Be told.** The flow knows whether it saw the request. | Chosen. An event carries `is_unasked`, which rules do not see. |

A login of which only replies are seen is still excused while such a tap is away, as the manual says.

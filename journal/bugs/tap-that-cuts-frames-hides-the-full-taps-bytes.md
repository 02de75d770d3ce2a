The stream that stops at a cut was replaced by [one skew and one wait](../one-skew.md).

# A tap that cut frames hid what a slower, full tap showed
**Found by** a check with two taps, of which the earlier cut at 128 bytes. 6cdc6deb has all four cases too.

| Lost | Cause | Fix |
|---|---|---|
| HTTP's refusals off its ports | No reader heard the server yet, so no try seemed to wait for its cut verdict. | A server's cut start is held. |
| A pattern in a body | A cut in a body was not held. | It is, if the stream is searched. |
| A pattern elsewhere | The reply or the close made the client's cut a gap, and the server's was one at once. | A stream that is only searched waits at a cut. |
| A TLS name | The close made the cut a gap. | A cut with no bytes behind it outlasts the close. |

**Failed attempt.** Letting every cut outside a dialogue outlast a close lost a name in DNS over TCP, which had been read again from the slower tap's handshake.

**Cost.** On a tap that cuts all frames, a pattern behind a cut is found up to 1 s later.

**Left.** A close within the taps' lag still ends the wait of a cut that has bytes behind it. So does a reply, if the cut start passes for a padded command: `known_issue_a_cut_start_…`.

**Test.** `either_tap_may_cut_frames`, whose new scenes failed in 6 cases.

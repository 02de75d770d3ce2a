# A late handshake lost a break-in that one tap showed whole
**Found by** a check with two taps, of which the earlier missed the handshake and the first reply.

**Cause.** With no handshake, nothing waited for a direction that had shown no data. So the second request was read before the first reply, each reply was paired with the request before its own, and the success was never proved.
The slower tap's reply then passed for a copy. While [its SYN doubled all logins](syn-that-the-earlier-tap-missed-doubles-all-logins.md), the second reading had covered this.

**Fix.** Such a direction is expected where its peer first acknowledged it. A segment that acknowledges more is held, and the direction then starts at that place. The saved form is unchanged.

**It stayed open** on a port that is not always read, until [the next fix](#off-the-usual-ports). There a direction has no reader until a segment is read, so its next segment ends the wait.
Holding there too mended 3 of 668 random dialogues with two taps and lost the success in 2, so it was dropped. Of those 668, 26 lack a success that 5b6dfd8e finds, and 22 the reverse.

**Cost.** Measured on 12,000 random dialogues, most with no handshake at the first tap: of 3,996 with two taps, 122 got better and none worse. Of 1,999 with one lossy tap, 61 got better, and 10 lost refusals that the gap now drops.
Where no tap has the bytes, a verdict waits up to 5 s, as it does after a handshake.

**Test.** `or_the_handshake_and_the_second_turn`, which failed with `["-", "-b", "-c", "+d"]`, and `logins/read-again-loses-a-break-in.py`.

## Off the usual ports
**Fix.** A direction that starts behind a hole gets its readers at once, so its next segment no longer ends the wait.

**Tried and undone.** A direction with no SYN waited 250 ms for it. Of about 15,000 random dialogues with a lossy earlier tap, 164 were then wrong, against 244 before both changes.
But its check lost all SSH logins where two taps around a firewall both missed the SYN. So a turn that goes missing with the handshake is still lost: `known_issue_a_tap_that_misses_…`.

**Tests.** `or_the_handshake_and_the_second_turn` and `a_firewalls_copy_hides_no_ssh_login_…`.

Much of what was open here is [fixed by a wait](segments-that-overtake-their-handshake.md).

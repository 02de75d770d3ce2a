#!/usr/bin/env python3
"""A guesser who never gets in raises `guess_succeeded`, with severity 1, where / redirects to the page that asks for the password.

The same password is refused 10 ms after each redirect. In the control the guesser asks for that page at once.
"""

from lib.base import CONTROL as IS_CONTROL
from lib.field import both, main
from lib.field_scenes import basic_guesses


def is_faulty(folder):
    steps = [
        ("/", "302 Found", "Location: /admin/"),
        ("/admin/", "401 Unauthorized", 'WWW-Authenticate: Basic realm="x"'),
    ]
    capture = basic_guesses(30, "192.0.2.66", "198.51.100.80", lambda _: steps[IS_CONTROL:])
    rules = [{alert[0] for alert in alerts} for alerts in both(capture.write(folder + "/guesses.pcap"))]
    return any("guess_succeeded" in it or "password_guessing" not in it for it in rules)


main(is_faulty)

#!/usr/bin/env python3
"""A stream pattern on a high port is not searched once its connection has been idle for 5 minutes.

The flow is then met in mid-stream, where the lower port passes for the server, though the rule names the other. In `control` it idles for 4.
"""

from lib.base import CONTROL, T, main
from lib.clients import T0, detect, pcap
from lib.frames import frame


def body():
    there, back = ("10.0.0.1", "10.0.0.2", 40000, 50050), ("10.0.0.2", "10.0.0.1", 50050, 40000)
    later = T0 + (240 if CONTROL else 310)
    sent = [(T0, frame(*there, 2, 1)), (T0 + 0.1, frame(*back, 18, 1, 2)), (T0 + 0.2, frame(*there, 16, 2, 2))]
    sent += [(later, frame(*there, 24, 2, 2, b"uid=0\n")), (later + 0.1, frame(*back, 24, 2, 8, b"exit\n"))]
    sent += [(later + 20, frame(*there, 16, 8, 7))]
    open(T + "/r.seine", "w").write('rule shell { on stream "uid=0" port 50050 { alert client, server } }')
    return not detect("-r", pcap("a.pcap", sent), "--rules", T + "/r.seine") and "no alert"


main(body)

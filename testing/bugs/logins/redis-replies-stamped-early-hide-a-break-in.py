#!/usr/bin/env python3
"""The tap of the replies is 5 ms behind that of the requests, so a reply is stamped before its command. A Redis guesser, who awaits each
reply, sends PING and one AUTH on each of 16 connections. The last is right, but there is no `guess_succeeded`: the refusals have no user.
With `hello` it sends HELLO with AUTH, and once in a command that the server lacks, as redis-py and ioredis do. The success is lost.
In `control` the clocks agree."""

import sys

from lib.base import CONTROL
from lib.field import both, main
from lib.wire import Capture, Connection

REFUSED = b"-WRONGPASS invalid username-password pair or user is disabled.\r\n"
HELLO = "hello" in sys.argv
GUESS = (b"*5\r\n$5\r\nHELLO\r\n$1\r\n3\r\n" if HELLO else b"*3\r\n") + b"$4\r\nAUTH\r\n$5\r\nadmin\r\n$2\r\n%02d\r\n"
WELCOME = b"%2\r\n$6\r\nserver\r\n$5\r\nredis\r\n$5\r\nproto\r\n:3\r\n" if HELLO else b"+OK\r\n"


def is_faulty(folder):
    capture = Capture()
    for nth in range(16):
        link = Connection(capture, 1 + nth, ("192.0.2.1", 40000 + nth), ("198.51.100.1", 6379), step=0.0002)
        if not HELLO:
            link.ask(b"*1\r\n$4\r\nPING\r\n"), link.answer(b"-NOAUTH Authentication required.\r\n")
            link.at += 0.03
        link.ask(GUESS % nth), link.answer(WELCOME if nth == 15 else REFUSED)
        if HELLO and nth == 15:
            link.ask(b"*2\r\n$6\r\nCLIENT\r\n$7\r\nSETINFO\r\n"), link.answer(b"-ERR unknown subcommand\r\n")
        link.at += 0.03
        link.close()
    capture.packets = [(at - 0.005 * (it[12] == 198 and not CONTROL), it) for at, it in capture.packets]
    found = both(capture.write(folder + "/tap.pcap"))
    return not all("guess_succeeded" in [it[0] for it in alerts] for alerts in found) and "the break-in is missed"


main(is_faulty)

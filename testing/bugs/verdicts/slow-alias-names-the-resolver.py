#!/usr/bin/env python3
"""A subscriber asks for an unlisted alias of a listed name. The resolver has the alias in its cache, and the target's server takes 1.5 s.

The resolver is named, though it hands the whole chain on, and the subscriber is not. With `forwarder` the resolver asks
with recursion and has no cache. With `uncached` nobody is named, where 0.7.0 named the resolver. The control's server takes 50 ms."""

import sys

from lib.base import CONTROL, main
from lib.field_rig import OURS, addr, capture, datagram, feed, labels, named, query, record, response

HOST, RESOLVER = "100.64.1.10", "100.64.0.53"


def body():
    cap, host, resolver, far = capture(), addr(HOST), addr(RESOLVER), addr("192.0.2.1")
    alias, target, forwards = "stats.shop.example", "t1.tracker.example", "forwarder" in sys.argv
    cname, a = record(alias, 5, labels(target)), record(target, 1, addr("203.0.113.80"))
    done, flags = 5.05 if CONTROL else 6.5, 0x8180 if forwards else 0x8400
    datagram(cap, 0, host, resolver, 39000, 53, query(1, "x.test"))
    datagram(cap, 0.01, resolver, host, 53, 39000, response(1, "x.test", [record("x.test", 1, b"\1" * 4)]))
    datagram(cap, 5, host, resolver, 40000, 53, query(1, alias))
    if forwards or "uncached" in sys.argv:
        datagram(cap, 5.001, resolver, far, 50000, 53, query(2, alias, recursive=forwards))
        datagram(cap, 5.02, far, resolver, 53, 50000, response(2, alias, [cname], flags=flags))
    datagram(cap, 5.021, resolver, far, 50001, 53, query(3, target, recursive=forwards))
    datagram(cap, done, far, resolver, 53, 50001, response(3, target, [a], flags=flags))
    datagram(cap, done + 0.001, resolver, host, 53, 40000, response(1, alias, [cname, a]))
    hosts = {it[1] for it in named(cap.close(), *OURS, *feed("tracker.example"))}
    return hosts != {HOST} and f"named: {sorted(hosts)}, and not the subscriber alone"


main(body)

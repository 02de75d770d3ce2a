#!/usr/bin/env python3
"""docs/live-taps.md: an ingress captures from its start. One tap runs, and a second starts at a site whose round trip to the keepers is 80 ms.
Nothing fails, but time passes the frames that it captures while it registers. They are refused as `late`, and it later exits with 3.
With `control` the round trip is 2 ms."""

import asyncio
import contextlib
import time

from lib.base import CONTROL, main
from lib.record import commands, gid, ingest, keepers, port, sh, start, tap, thread, until, up
from lib.small import scanners, source

TRIP = 0.002 if CONTROL else 0.08


async def carry(reader, writer):
    queue = asyncio.Queue()

    async def deliver():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.time())
            writer.write(item[1])
        writer.close()

    delivery = asyncio.create_task(deliver())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            queue.put_nowait((time.time() + TRIP / 2, data))
    queue.put_nowait((0, b""))
    await delivery


async def proxy(to):
    async def connect(reader, writer):
        await asyncio.sleep(TRIP)
        back, onward = await asyncio.open_connection("127.0.0.1", to)
        await asyncio.gather(carry(reader, onward), carry(back, writer))

    await (await asyncio.start_server(connect, "127.0.0.1", to + 1000)).serve_forever()


def body():
    up(rules=None, workers=1, flags="--shards 16")
    tap("east", "west", witness=False)
    ingest("near", "east", ring="8MiB")
    until(lambda: source("east"), 20, "the first tap")
    commands["far"] = "ingest --dir c/access/ingress -i west --ring 8MiB --spool-dir spool-west".split()
    sh("nft add table ip far; nft 'add chain ip far out { type nat hook output priority -100; }'")
    for at in map(port, keepers):
        thread(asyncio.run, proxy(at))
        sh(f"nft add rule ip far out meta skgid {gid('far')} tcp dport {at} redirect to :{at + 1000}")
    scanners("west", 1, every=0.05)
    time.sleep(3)
    start("far")
    until(lambda: source("west").get("accepted"), 20, "the second tap")
    refused = source("west")["refused"]
    return refused and f"{refused // 26} scans were refused"


main(body)

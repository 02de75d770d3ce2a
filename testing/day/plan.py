"""The day's traffic, and when each thing happens."""

import json
import random
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

# As shares of the day's length.
GROWTH = 0.125
FLOOD = (0.275, 0.425)
CUT = 0.5
FREEZE = 0.62
POWER_LOSS = 0.7
LAST_QUARTER = 0.75
SLOW = 0.8

CUT_SECONDS = 30
DOWN_SECONDS = 15
SLOW_SECONDS = 30
FLOOD_VICTIM = "198.51.100.30/32"
NETWORKS = "ours=160.0.0.0/16,3fff:c::/32,100.64.0.0/10,2001:db8::/32,172.16.0.0/16,3fff:1::/32"
FEED_ENTRIES = 100_000


@dataclass(frozen=True)
class Day:
    start: int
    seconds: int
    size: float
    taps: int
    seed: int
    # Rates a second that do not follow the size.
    scan: int | None
    flood: int | None

    def at(self, share: float) -> int:
        return self.start + round(share * self.seconds)

    def scaled(self, full: float) -> int:
        return max(1, round(full * self.size))

    @property
    def spec(self) -> str:
        flood_from, flood_until = (self.at(share) - self.start for share in FLOOD)
        scan, flood = self.scan or self.scaled(50e3), self.scaled(10e6) if self.flood is None else self.flood
        return (
            f"seed={self.seed},start={self.start},seconds={self.seconds},taps={self.taps},cut,"
            f"rate={self.scaled(62e6)},flows={self.scaled(40e6)},scan={scan},"
            f"flood={flood},flood_from={flood_from},flood_until={flood_until}"
        )

    @property
    def feed(self) -> list[str]:
        """Half addresses and half domains. The trace reaches a few of the addresses by chance."""
        draw, half = random.Random(self.seed).randbytes, range(FEED_ENTRIES // 2)
        return ["245.{}.{}.{}".format(*draw(3)) for _ in half] + [f"{draw(6).hex()}.listed.example" for _ in half]


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def append(path: Path, entry: Json) -> None:
    with path.open("a") as file:
        print(json.dumps(entry), file=file)


def entries(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()]

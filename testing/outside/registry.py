"""The cases by their labels, which are `NAME` or `NAME:VARIANT`."""

from collections.abc import Callable
from typing import TypeVar

from rig import Rig

PLAIN = ""
SOCKET = "socket"
LEAVING = "leaving"

Case = TypeVar("Case", bound=Callable[[Rig], None])
CASES: dict[str, Callable[[Rig], None]] = {}


def case(*variants: str) -> Callable[[Case], Case]:
    """A variant is `PLAIN`, `SOCKET` to capture without eBPF, `LEAVING` to leave a tap behind after 13 s, or the release to upgrade from."""

    def register(play: Case) -> Case:
        for variant in variants or [PLAIN]:
            CASES[f"{play.__name__}:{variant}".removesuffix(":")] = play
        return play

    return register

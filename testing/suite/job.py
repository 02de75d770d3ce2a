"""One test, and what it needs of the machine."""

from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class Company(IntEnum):
    """What may run beside a job. Jobs start in this order."""

    # It only computes, so nothing can disturb it.
    ANY = 0
    # It has real processes that mostly sleep.
    CROWD = 1
    # It judges a delay with little to spare.
    FEW = 2
    # It needs the kernel's lock on network interfaces, which others hold while they make and delete links.
    STILL_LINKS = 3
    # Nothing at all runs beside it.
    ALONE = 4
    # It shows an open bug, which may take any share of the machine. No test that counts runs beside it.
    KNOWN = 5


@dataclass
class Job:
    name: str
    command: list[str]
    folder: Path = ROOT
    env: dict[str, str] = field(default_factory=dict)
    is_known_issue: bool = False
    company: Company = Company.CROWD
    # Jobs with the same lock run one at a time.
    lock: str | None = None
    needs_real_disk: bool = False
    # The cores that are set aside for it, and how long it is expected to take.
    cores: float = 1
    seconds: float = 1


@dataclass
class Outcome:
    job: Job
    code: int
    output: str
    seconds: float
    cpu_seconds: float

    @property
    def passed(self) -> bool:
        # An exception in a script's thread does not change its exit code.
        return self.code == 0 and "Traceback (most recent" not in self.output

    @property
    def fails_the_run(self) -> bool:
        return not self.passed and not self.job.is_known_issue

    @property
    def verdict(self) -> str:
        if not self.job.is_known_issue:
            return "ok" if self.passed else "FAILED"
        return "known" if self.code == 1 else "HELD" if self.passed else "UNJUDGED"

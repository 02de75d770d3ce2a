"""One test, and what it needs of the machine."""

import re
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TELLING = re.compile(r"panicked at|^BROKEN|^not ok|^\w*Error\b|^error")
LAST_WORDS_CHARACTERS = 400


class Company(IntEnum):
    """What may run beside a job. Jobs start in this order."""

    # It shows an open bug, which may take any share of the machine. Only those of ANY run beside it.
    KNOWN = 0
    # It only computes or sleeps, so nothing can disturb it. It gives way to all others.
    ANY = 1
    # It has real processes that mostly sleep.
    CROWD = 2
    # It judges a delay with little to spare.
    FEW = 3
    # It needs the kernel's lock on network interfaces, which others hold while they make and delete links.
    STILL_LINKS = 4
    # Nothing at all runs beside it.
    ALONE = 5


@dataclass
class Job:
    name: str
    command: list[str]
    folder: Path = ROOT
    env: dict[str, str] = field(default_factory=dict)
    is_known_issue: bool = False
    company: Company = Company.CROWD
    # It builds or lints. It starts at once, and only jobs of ANY run before it has ended.
    is_chore: bool = False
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
    def last_words(self) -> str:
        """The lines that most likely say why it failed."""
        lines = self.output.splitlines()
        telling = [" ".join(lines[nth : nth + 2]) for nth, line in enumerate(lines) if TELLING.search(line)]
        return (telling[0] if telling else " ".join(lines[-2:]))[:LAST_WORDS_CHARACTERS]

    @property
    def fails_the_run(self) -> bool:
        return not self.passed and not self.job.is_known_issue

    @property
    def verdict(self) -> str:
        if not self.job.is_known_issue:
            return "ok" if self.passed else "FAILED"
        return "known" if self.code == 1 else "HELD" if self.passed else "UNJUDGED"

"""Decides when each job starts: by company, then longest first, as far as the cores go."""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait

from .job import Company, Job, Outcome

# A cluster's start is its busiest moment, so no two share it.
STARTS_APART_SECONDS = dict.fromkeys(Company, 0.5) | {Company.ANY: 0, Company.CROWD: 0.1}
MIXING = [{Company.ANY, Company.KNOWN}, {Company.ANY, Company.CROWD}]
MOST_AT_ONCE = 1024


def next_to_start(waiting: list[Job], running: list[Job], cores: float) -> Job | None:
    """Only a lock or a chore lets one job pass another, so a large one never starves."""
    locks = {job.lock for job in running if job.lock}
    has_chores = any(job.is_chore for job in running)
    free = (job for job in waiting if job.lock not in locks and (job.company == Company.ANY or not has_chores))
    job = next(free, None)
    tests = [other for other in running if not other.is_chore]
    if job is None or not tests:
        return job
    fits = job.cores + sum(other.cores for other in tests) <= cores
    companies = {job.company, *(other.company for other in tests)}
    return job if fits and (len(companies) == 1 or companies in MIXING) else None


def outcomes(
    chores: list[Job], jobs: Callable[[], list[Job]], cores: float, run: Callable[[Job], Outcome]
) -> Iterator[Outcome]:
    """`jobs` may take long, since it builds them. The chores run meanwhile."""
    with ThreadPoolExecutor(MOST_AT_ONCE) as pool:
        running: dict[Future[Outcome], Job] = {pool.submit(run, chore): chore for chore in chores}
        # Jobs that share a lock are one long job.
        waiting = sorted(jobs(), key=lambda job: (job.company, job.lock is None, -job.seconds))
        while waiting or running:
            while job := next_to_start(waiting, list(running.values()), cores):
                waiting.remove(job)
                running[pool.submit(run, job)] = job
                time.sleep(STARTS_APART_SECONDS[job.company])
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                del running[ended]
                yield ended.result()

"""Lists the tests of every kind."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .job import ROOT, Job

DEBUG_PROGRAM = str(ROOT / "target/debug/seine")
OUTSIDE_CASES = ["calm", "keepers3", "workers", "standby_reordered"]
# What a script is taken to last until it has been measured.
SCRIPT_SECONDS = 30


def output_of(*command: str) -> list[str]:
    done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True)
    if done.returncode:
        raise SystemExit(f"{' '.join(command)} failed")
    return done.stdout.splitlines()


def rust_tests(with_ignored: bool) -> Iterator[Job]:
    """Builds them first. Each runs in a process of its own."""
    build = "cargo test --workspace --tests --no-run --quiet --message-format json-render-diagnostics"
    for artifact in map(json.loads, output_of(*build.split())):
        if artifact["reason"] != "compiler-artifact" or not artifact["profile"]["test"]:
            continue
        program, crate = artifact["executable"], Path(artifact["manifest_path"]).parent
        target = artifact["target"]["name"] if artifact["target"]["kind"] == ["test"] else "src"
        left_out = [] if with_ignored else names_in(program, "--ignored")
        for test in names_in(program):
            if test not in left_out and "takes_minutes" not in test:
                command = [program, "--exact", test, "--include-ignored", "--nocapture"]
                yield Job(f"{crate.name}/{target} {test}", command, crate, {"CARGO_MANIFEST_DIR": str(crate)})
    yield Job("doctests", "cargo test --workspace --doc --offline".split())


def names_in(program: str, *flags: str) -> list[str]:
    return [line.removesuffix(": test") for line in output_of(program, "--list", "--format", "terse", *flags)]


def scripts() -> Iterator[Job]:
    folder, built = ROOT / "testing/bugs", ROOT / "target/bugs"
    programs = {"SEINE": "seine", "SEINE_FORMAT_6": "seine-6cdc6deb", "SEINE_FORMAT_7": "seine-fa3be70e"}
    programs |= {"SEINE_FORMAT_8": "seine-a2156509"}
    programs |= {f"SEINE_0_{minor}": f"seine-0.{minor}.0" for minor in (1, 4)}
    env = {name: os.environ.get(name, str(built / program)) for name, program in programs.items()}
    for listing in ("fixed", "open"):
        for line in (folder / f"{listing}.txt").read_text().splitlines():
            if line and not line.startswith("#"):
                script, *words = line.split()
                yield Job(
                    f"bugs/{line}",
                    [str(folder / script), *words],
                    env=env,
                    is_known_issue=listing == "open",
                    seconds=SCRIPT_SECONDS,
                )


def others(seed: int) -> Iterator[Job]:
    yield Job("cost-search", ["testing/cost/run"])
    for trace in ("campus", "today", "attacks", "all-on", "real"):
        yield Job(f"budget/{trace}", ["testing/budget/run", trace], seconds=SCRIPT_SECONDS)
    drill = f'"$0" drill taps "$TMPDIR/record" --short --seed {seed}'
    yield Job("tap-drill", ["sh", "-c", drill, DEBUG_PROGRAM])
    for case in OUTSIDE_CASES:
        yield Job(f"outside/{case}", ["testing/outside/check.py", "target/bugs/seine", case, "--seed", str(seed)])
    web = ROOT / "crates/console/web"
    for test in sorted(web.glob("test/*.test.mjs")):
        yield Job(f"browser/{test.name}", ["node", "--test", str(test)], web)

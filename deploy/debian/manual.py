#!/usr/bin/env python3
"""manual.py FOLDER: installs the manual there. A link follows its target, or becomes plain text if that stays in the source."""

import os
import re
import shutil
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LINK = re.compile(r"(!?)\[([^\]\n]*)\]\(([^)#:\s]+)(#[^)\s]*)?\)")
AT_THE_TOP = ["README.md", "CHANGELOG.md", "ARCHITECTURE.md", "docs/*"]
AS_IN_THE_SOURCE = ["crates/*/README.md", "testing/trace/README.md", "testing/drill/README.md"]
EXAMPLES = ["examples/rules", "deploy/prometheus", "deploy/grafana", "deploy/logrotate", "deploy/autoscale"]


def places() -> dict[Path, Path]:
    """Where each file or folder of the source goes."""
    found = {ROOT / "LICENSE": Path("copyright")}
    found |= {path: Path(path.name) for pattern in AT_THE_TOP for path in ROOT.glob(pattern)}
    found |= {path: path.relative_to(ROOT) for pattern in AS_IN_THE_SOURCE for path in ROOT.glob(pattern)}
    for folder in EXAMPLES:
        found[ROOT / folder] = Path("examples")
        found |= {path: Path("examples", path.name) for path in (ROOT / folder).iterdir()}
    return found


def relinked(page: Path, placed: dict[Path, Path]) -> str:
    def relink(link: re.Match[str]) -> str:
        mark, label, path, anchor = link.groups("")
        target = (page.parent / path).resolve()
        if target in placed:
            return f"{mark}[{label}]({os.path.relpath(placed[target], placed[page].parent)}{anchor})"
        # What is no file is code that only looks like a link.
        return f"{label} (`{target.relative_to(ROOT)}` in the source)" if target.exists() else link[0]

    return LINK.sub(relink, page.read_text())


def main(folder: Path) -> None:
    placed = places()
    for source, place in placed.items():
        (folder / place).parent.mkdir(parents=True, exist_ok=True)
        if source.suffix == ".md":
            (folder / place).write_text(relinked(source, placed))
        elif source.is_file():
            shutil.copyfile(source, folder / place)


main(Path(sys.argv[1]))

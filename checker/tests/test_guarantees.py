"""docs/guarantees.md names only evidence that exists, and leaves out none of the checks."""

import re
from pathlib import Path

from checker import checks

ROOT = Path(__file__).parents[2]
PAGE = (ROOT / "docs/guarantees.md").read_text()
CHECKS = {check.__name__ for check in checks.OF_ANSWERS + checks.OF_HISTORIES + checks.TIMED}


def test_every_check_stands_beside_a_promise() -> None:
    assert {check for check in CHECKS if f"`{check}`" not in PAGE} == set()


def test_every_test_that_it_names_exists() -> None:
    sources = [*ROOT.glob("crates/**/*.rs"), *ROOT.glob("python/tests/*.py")]
    defined = {name for f in sources for name in re.findall(r"(?:fn|def) (\w+)", f.read_text())}
    named = set(re.findall(r"`([a-z0-9]+(?:_[a-z0-9]+){3,})`", PAGE))
    assert len(named) > 50
    assert named - defined - CHECKS == set()


def test_every_drill_that_it_names_exists() -> None:
    drills = re.findall(r"`(drills/.+?)`", PAGE)
    assert drills
    assert [drill for drill in drills if not (ROOT / drill).is_file()] == []

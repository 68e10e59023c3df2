#!/usr/bin/python3
"""Fails if a page under DIRECTORY links to a file or a heading that is not there.

Usage: links.py DIRECTORY
"""

import re
import sys
from pathlib import Path


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_dead(page: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return not target.exists() or (bool(anchor) and target.suffix == ".md" and anchor not in anchors(target))


top = Path(sys.argv[1])
pages = [page for pattern in ("*.md", "docs/*.md", "journal/**/*.md") for page in top.glob(pattern)]
assert pages, f"{top} has no pages"
links = [(page, link) for page in pages for link in re.findall(r"\]\(([^):\s]+)\)", prose(page))]
sys.exit("\n".join(f"{page}: {link} is dead" for page, link in links if is_dead(page, link)) or 0)

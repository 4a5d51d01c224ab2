"""The manual's links resolve, and its known issues are the tests' expected failures."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
MANUAL_PATHS = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
SOURCE_DIRECTORIES = ("src", "deploy", "examples", "benchmarks", "experiments", "tests")
SOURCE_SUFFIXES = {".py", ".md", ".toml", ".yml", ".txt", ".sh", ".js", ".html", ".service", ".env"}


def read_prose(path):
    """Return a Markdown file without its fenced code blocks."""
    return re.sub(r"(?ms)^ *```.*?^ *```", "", path.read_text())


def list_anchors(path):
    """Return the anchors that GitHub gives the file's headings."""
    headings = re.findall(r"(?m)^#+ (.+)$", read_prose(path))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_resolvable(target, *, relative_to):
    """`relative_to` is the file that holds the link."""
    file_name, _, anchor = target.partition("#")
    path = relative_to.parent / file_name if file_name else relative_to
    return path.exists() and (not anchor or anchor in list_anchors(path))


def list_broken_links(path):
    targets = re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(path))
    return [target for target in targets if not is_resolvable(target, relative_to=path)]


def test_missing_files_and_anchors_are_broken_links(tmp_path):
    page_path = tmp_path / "page.md"
    page_path.write_text("## The `[feed]` table\n[a](#the-feed-table) [b](page.md#feed) [c](absent.md) [d](page.md)")
    assert list_broken_links(page_path) == ["page.md#feed", "absent.md"]


@pytest.mark.parametrize("path", [*MANUAL_PATHS, ROOT / "CHANGELOG.md"], ids=lambda path: path.name)
def test_relative_links_resolve(path):
    assert list_broken_links(path) == []


def test_pages_that_the_source_cites_exist():
    paths = [path for name in SOURCE_DIRECTORIES for path in (ROOT / name).rglob("*") if path.suffix in SOURCE_SUFFIXES]
    citations = {
        (str(path.relative_to(ROOT)), target)
        for path in paths
        for target in re.findall(r"\bdocs/[\w-]+\.md(?:#[\w-]+)?", path.read_text())
    }
    assert citations
    assert [each for each in citations if not is_resolvable(each[1], relative_to=ROOT / "README.md")] == []


def test_readme_links_every_page():
    readme = (ROOT / "README.md").read_text()
    assert [path.name for path in MANUAL_PATHS[1:] if f"(docs/{path.name}" not in readme] == []


def test_known_issues_are_the_expected_failures():
    test_source = "".join(path.read_text() for path in (ROOT / "tests").rglob("test_*.py"))
    tested_numbers = set(re.findall(r'reason=\(?\s*f?"bug (\d+):', test_source))
    first_cells = re.findall(r"(?m)^\| (\d[\d,* ]*) \|", (ROOT / "docs" / "known-issues.md").read_text())
    # An asterisk marks a bug that no test reproduces.
    listed_numbers = {number for cell in first_cells for number in cell.split(", ") if not number.endswith("*")}
    assert tested_numbers
    assert listed_numbers == tested_numbers

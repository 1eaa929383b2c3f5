"""docs/guarantees.md names a test for each promise, and the README one for each known bug."""

import re

from local_cluster import REPOSITORY


def test_every_promise_names_tests_that_exist():
    test_names = set()
    for path in [*REPOSITORY.glob("tests/**/*.cc"), *REPOSITORY.glob("tests/**/*.py")]:
        test_names.add(path.name)
        for names in re.findall(r"(?m)^TEST\w*\((\w+),\s*(\w+)|^def (test_\w+)", path.read_text()):
            test_names.update(names)
    page = (REPOSITORY / "docs/guarantees.md").read_text()
    rows = re.findall(r"(?m)^\| (?!promise )(.*) \|(.*)\|$", page)
    assert rows
    for promise, checks in rows:
        names = set(re.findall("`(.+?)`", checks))
        assert names and not names - test_names, promise


def test_known_issues_name_exactly_the_tests_that_are_expected_to_fail():
    expected_names = set()
    for path in REPOSITORY.glob("tests/**/*.cc"):
        for text in re.split(r"(?m)^(?=TEST)", path.read_text())[1:]:
            if "expect_known_failure(" in text.partition("\n}\n")[0]:
                expected_names.add(re.match(r"\w+\(\w+,\s*(\w+)", text)[1])
    for path in REPOSITORY.glob("tests/**/*.py"):
        expected_names.update(re.findall(r"(?ms)^@pytest.mark.xfail.*?^def (\w+)",
                                         path.read_text()))
    page = (REPOSITORY / "README.md").read_text().split("## Known issues")[1]
    last_cells = "".join(re.findall(r"(?m)\|([^|]*)\|$", page))
    assert set(re.findall("`(.+?)`", last_cells)) == expected_names


def test_relative_links_of_the_docs_and_the_journal_resolve():
    paths = [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/**/*.md"),
             *REPOSITORY.glob("journal/**/*.md"), *REPOSITORY.glob("spec/*.md")]
    broken_links = [(str(path), target) for path in paths
                    for target in re.findall(r"\]\(([\w./-]+)[#)]", path.read_text())
                    if not (path.parent / target).exists()]
    assert broken_links == []

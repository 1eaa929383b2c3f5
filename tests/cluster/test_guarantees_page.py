"""docs/guarantees.md names a test for each promise."""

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

"""Chooses what `bin/test --changed` lints and runs."""

import re
import subprocess
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path

from modules import Module, TestClass
from times import Times

# With the builds and the seeds, this fills under three minutes.
CORE_SECONDS_FOR_EACH_CORE = 45
CACHES = re.compile(r"AOT|\.aot")
PRODUCT = re.compile(r"bin/(permacode|lib/)|(?!bench|verification).*(/src/main/|pom\.xml)")


def changed_files(checkout: Path, base: str) -> list[Path]:
    """What differs from the commit at which this branch left `base`, committed or not."""

    def git(*arguments: str) -> list[str]:
        return subprocess.check_output(["git", *arguments], cwd=checkout, text=True).split("\0")[
            :-1
        ]

    try:
        names = git("diff", "-z", "--name-only", "--no-renames", "--merge-base", base, "--")
    except subprocess.CalledProcessError:
        raise SystemExit(f"Can't compare with {base}. Try: bin/test --changed=COMMIT") from None
    names += git("ls-files", "-z", "--others", "--exclude-standard")
    return [checkout / name for name in names]


class Changes:
    def __init__(self, checkout: Path, files: list[Path]) -> None:
        self.files = files
        self.java = [file for file in files if file.suffix == ".java"]
        self._checkout = checkout

    def are_under(self, folder: str) -> bool:
        return any(file.is_relative_to(self._checkout / folder) for file in self.files)

    @property
    def alter_the_product(self) -> bool:
        names = (str(file.relative_to(self._checkout)) for file in self.files)
        return any(PRODUCT.match(name) for name in names)

    @property
    def need_caches(self) -> bool:
        """Training the launcher's caches takes longer than it saves, so only their tests get it."""
        return any(CACHES.search(file.read_text()) for file in self.java if file.exists())

    def reach(self, module: Module) -> bool:
        """Whether the product's source has changed in that module, or in one that it uses."""
        used = (Path(entry).parents[1] for entry in module.class_path if "/target/" in entry)
        return any(self.are_under(f"{folder}/src/main") for folder in used)

    @cached_property
    def to_lint(self) -> list[Path]:
        """With the product's classes that name a changed one, since its nullness may differ."""
        changed = [file for file in self.java if "/src/main/" in str(file)]
        sources = (file for file in self._checkout.glob("*/**/src/main/java/**/*.java"))
        users = (file for file in sources if changed and _names(file, file.read_text(), changed))
        return sorted({*users, *(file for file in self.java if file.exists())})

    def distance(self, test: TestClass) -> int | None:
        """From 0, for a test that has itself changed. None for one that is unrelated."""
        if test.source in self.files:
            return 0
        others = (file for file in self.files if file.suffix != ".java")
        paths = (str(file.relative_to(self._checkout)) for file in others)
        if _names(test.source, test.text, self.java) or any(path in test.text for path in paths):
            return 1
        if any(_package(file) == _package(test.source) for file in self.java):
            return 2
        return 3 if self.are_under(test.module.name) else None

    def choose(
        self, classes: Iterable[TestClass], times: Times, cores: int
    ) -> tuple[list[TestClass], list[TestClass]]:
        """The nearest tests that fit in the time, and the related ones that don't."""
        costs = {test: times[test.name] * test.module.cores_of_a_test for test in classes}
        related = {test: far for test in costs if (far := self.distance(test)) is not None}
        chosen, left_out = [], []
        budget: float = CORE_SECONDS_FOR_EACH_CORE * cores
        for test in sorted(related, key=lambda test: (related[test], costs[test])):
            if related[test] == 0 or (costs[test] <= budget and not CACHES.search(test.text)):
                chosen.append(test)
                budget -= costs[test]
            else:
                left_out.append(test)
        return chosen, left_out


def _package(source: Path) -> str:
    return str(source.parent).rpartition("/java/")[2].replace("/", ".")


def _names(source: Path, text: str, classes: list[Path]) -> bool:
    """Whether that source, whose text is given, refers to one of those classes."""
    return any(
        re.search(rf"\b{other.stem}\b", text)
        for other in classes
        if _package(other) == _package(source) or f"{_package(other)}.{other.stem}" in text
    )

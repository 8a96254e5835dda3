"""What a Maven build leaves to say how each module's tests are run. The POMs alone decide that."""

import re
import shlex
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

CLASS_PATH_FILE = "target/test-classpath"
SUREFIRE_CLASSES = re.compile(r"Test\w*|\w*(Test|Tests|TestCase)")
SUREFIRE_SETTINGS = {
    "argLine",
    "classpathDependencyExcludes",
    "failIfNoSpecifiedTests",
    "includes",
    "reportNameSuffix",
    "systemPropertyVariables",
}


def describing_goals(description: Path) -> list[str]:
    """Maven's arguments that write what `read_modules` reads."""
    return [
        "dependency:build-classpath",
        f"-Dmdep.outputFile={CLASS_PATH_FILE}",
        "help:effective-pom",
        f"-Doutput={description}",
    ]


@dataclass(frozen=True, eq=False)
class Execution:
    """One run of Surefire in a module."""

    module: "Module"
    suffix: str
    jvm_arguments: list[str]
    class_names: list[str]


@dataclass(frozen=True)
class TestClass:
    execution: Execution
    full_name: str

    @property
    def module(self) -> "Module":
        return self.execution.module

    @property
    def simple_name(self) -> str:
        return self.full_name.rpartition(".")[2]

    @property
    def name(self) -> str:
        return self.full_name.removeprefix("dev.permacode.") + self.execution.suffix

    @property
    def source(self) -> Path:
        return self.module.folder / "src/test/java" / f"{self.full_name.replace('.', '/')}.java"

    @cached_property
    def text(self) -> str:
        return self.source.read_text() if self.source.exists() else ""

    @property
    def is_concurrent(self) -> bool:
        """Whether JUnit may run its methods side by side."""
        settings = self.module.junit_settings
        return "parallel.enabled=true" in settings and (
            "mode.default=concurrent" in settings or "CONCURRENT" in self.text
        )


class Module:
    def __init__(self, checkout: Path, project: Element) -> None:
        self.folder = Path(project.findtext("{*}build/{*}directory", "")).parent
        self.name = str(self.folder.relative_to(checkout))
        self._project = project
        self._libraries = (self.folder / CLASS_PATH_FILE).read_text().split(":")

    @property
    def class_path(self) -> list[str]:
        own = [str(self.folder / "target" / part) for part in ("test-classes", "classes")]
        return own + self._libraries

    @cached_property
    def junit_settings(self) -> str:
        file = self.folder / "src/test/resources/junit-platform.properties"
        return file.read_text() if file.exists() else ""

    @cached_property
    def starts_commands(self) -> bool:
        """Whether its tests run bin/permacode, and so several processes each."""
        sign = re.compile(r"testkit\.(Cli|TestCluster)\b|/bin/faults")
        return any(sign.search(file.read_text()) for file in self.folder.glob("src/test/**/*.java"))

    @property
    def cores_of_a_test(self) -> int:
        return 2 if self.starts_commands else 1

    @cached_property
    def test_classes(self) -> list[TestClass]:
        return [TestClass(run, name) for run in self._executions() for name in run.class_names]

    def _executions(self) -> Iterator[Execution]:
        surefire = "{*}build/{*}plugins/{*}plugin[{*}artifactId='maven-surefire-plugin']"
        for settings in self._project.iterfind(surefire + "/*/{*}execution/{*}configuration"):
            if unknown := {_tag(setting) for setting in settings} - SUREFIRE_SETTINGS:
                raise SystemExit(
                    f"{self.name}/pom.xml gives Surefire the settings {sorted(unknown)}, which"
                    f" bin/test would ignore. Add them to {__file__}."
                )
            suffix = settings.findtext("{*}reportNameSuffix")
            yield Execution(
                self,
                f"({suffix})" if suffix else "",
                self._jvm_arguments(settings),
                self._class_names(_texts(settings, "includes")),
            )

    def _jvm_arguments(self, settings: Element) -> list[str]:
        class_path = self.class_path
        for excluded in _texts(settings, "classpathDependencyExcludes"):
            group, artifact = excluded.split(":")
            place = f"/{group.replace('.', '/')}/{artifact}/"
            class_path = [entry for entry in class_path if place not in entry]
        properties = settings.iterfind("{*}systemPropertyVariables/*")
        return [
            "-ea",
            *shlex.split(settings.findtext("{*}argLine", "")),
            *(f"-D{_tag(variable)}={variable.text or ''}" for variable in properties),
            f"-DlocalRepository={self._local_repository()}",
            "-cp",
            ":".join(class_path),
        ]

    def _local_repository(self) -> str:
        junit = next(entry for entry in self._libraries if "/org/junit/" in entry)
        return junit.rpartition("/org/junit/")[0]

    def _class_names(self, included: list[str]) -> list[str]:
        compiled = self.folder / "target/test-classes"
        files = sorted(compiled.rglob("*.class"))
        if missing := set(included) - {file.stem for file in files}:
            raise SystemExit(f"{self.name}/pom.xml includes {missing}: not the name of a class.")
        return [
            ".".join(file.relative_to(compiled).with_suffix("").parts)
            for file in files
            if (file.stem in included if included else SUREFIRE_CLASSES.fullmatch(file.stem))
        ]


def read_modules(checkout: Path, description: Path) -> list[Module]:
    projects = ElementTree.parse(description).iterfind("{*}project")
    return [Module(checkout, it) for it in projects if it.findtext("{*}packaging") != "pom"]


def _tag(element: Element) -> str:
    return element.tag.rpartition("}")[2]


def _texts(settings: Element, name: str) -> list[str]:
    return [item.text or "" for item in settings.iterfind(f"{{*}}{name}/*")]

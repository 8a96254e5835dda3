"""Reads what a job found. Whatever is unclear counts as a failure."""

import re
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from xml.etree import ElementTree
from xml.etree.ElementTree import Element

from jobs import Job

LINES_OF_A_FAILURE = 25
FOREIGN_FRAME = re.compile(r"\s+at (?!dev\.permacode)|\s+\.\.\. \d+ more")


@dataclass
class Result:
    passed: int = 0
    # Each is a name, and what is known of the cause.
    failed: list[tuple[str, str]] = field(default_factory=list)
    skipped: list[tuple[str, str]] = field(default_factory=list)
    # Tests that ran side by side are added up.
    class_seconds: dict[str, float] = field(default_factory=dict)


@dataclass
class _Node:
    name: str
    class_name: str
    is_test: bool
    started: float
    ended: float = 0


def read_result(job: Job) -> Result:
    if job.status is None:
        return Result(skipped=[(job.name, "It was not started.")])
    result = Result()
    trouble = f"It ended with status {job.status}." if job.status != 0 else ""
    if job.classes:
        try:
            _read_events(job, result)
            if result.failed and job.status == 1:
                return result
        except (OSError, ElementTree.ParseError) as error:
            trouble = f"It ended with status {job.status}, and no whole report: {error}"
    elif not trouble:
        result.passed = 1
    if trouble:
        lines = job.log.read_text(errors="replace").splitlines()
        errors = [line for line in lines if line.startswith(("[ERROR]", "[WARNING] /"))]
        excerpt = errors[:LINES_OF_A_FAILURE] or lines[-LINES_OF_A_FAILURE:]
        result.failed.append((job.name, "\n".join([trouble, *excerpt])))
    return result


def _read_events(job: Job, result: Result) -> None:
    nodes: dict[str, _Node] = {}
    for _, event in ElementTree.iterparse(job.output / "open-test-report.xml"):
        if event.tag.endswith("}started"):
            nodes[event.attrib["id"]] = _started(event)
        elif event.tag.endswith("}finished"):
            node = nodes[event.attrib["id"]]
            node.ended = _time(event)
            _count(node, event.findall("{*}result")[0], result)
    result.class_seconds = _class_seconds(list(nodes.values()))


def _started(event: Element) -> _Node:
    unique_id = event.findtext("{*}metadata/{*}uniqueId", "")
    class_name = "".join(re.findall(r"\[class:([^]]+)]", unique_id))
    parts = re.findall(r"\[(?:nested-class|method|test-template|test-factory):(\w+)", unique_id)
    name = ".".join([class_name.removeprefix("dev.permacode."), *parts])
    if not class_name or re.search(r":#\d+]$", unique_id):
        name += " " + event.attrib["name"]
    return _Node(name, class_name, event.findtext("{*}metadata/{*}type") == "TEST", _time(event))


def _count(node: _Node, outcome: Element, result: Result) -> None:
    lines = "".join(outcome.itertext()).strip().splitlines()
    status = outcome.attrib["status"]
    if status == "SUCCESSFUL":
        result.passed += node.is_test
    elif status in ("SKIPPED", "ABORTED"):
        reason = "".join(lines[:1]).removeprefix("org.opentest4j.TestAbortedException: ")
        result.skipped.append((node.name, reason))
    else:
        own = [line for line in lines if not FOREIGN_FRAME.match(line)]
        result.failed.append((node.name, "\n".join(own[:LINES_OF_A_FAILURE])))


def _class_seconds(nodes: list[_Node]) -> dict[str, float]:
    """Each class's tests, and its preparations before the first and after the last."""
    by_class = defaultdict(list)
    for node in nodes:
        by_class[node.class_name].append(node)
    by_class.pop("", None)
    seconds = {}
    for name, (whole, *inner) in by_class.items():
        tests = [node for node in inner if node.is_test]
        span = max(it.ended for it in tests) - min(it.started for it in tests) if tests else 0
        seconds[name] = whole.ended - whole.started - span + sum(t.ended - t.started for t in tests)
    return seconds


def _time(event: Element) -> float:
    return datetime.fromisoformat(event.attrib["time"]).timestamp()

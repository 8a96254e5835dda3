"""The command line."""

import argparse
import os
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parents[2]
FILES = 44
VOTERS = 3
WRITER_MEMORY = ("--memory", "256m")
FAILURES = ("killed", "frozen", "slow")
KINDS = {
    "usual": "hours in a row, after the page caches were emptied and two hours ran on fast disks",
    "evicted": "other work has taken every node's page cache",
    "uneven": "as the first usual hour, but it has taken that of one node in eight",
    "new": "as evicted, with no returning strings",
    "killed": "as the first usual hour, but the last node is killed once half the writers call it",
    "frozen": "the same, but it is frozen until the load ends",
    "slow": "as the first usual hour, but the last node's disk is ten times slower",
    "restarted": "the first hour once all nodes have restarted and are ready",
    "worst": "20 million distinct returning strings for 250 nodes, where a usual hour has about 30",
    "steady": "as many; 60% were seen in the last day, 25% in the month; four days are replayed",
    "recent": "after a day of hours, 60% of a usual hour's are from that day, 25% from a month",
    "busy": "as worst, while a check of all files keeps every disk busy",
    "merging": "as steady, while a node does a merge as large as the year's largest",
    "pinned": "no hour: scattered codes are decoded from disk, and their strings encoded",
}


@dataclass
class Options:
    dir: Path | None
    checkout: Path
    nodes: int
    shrink: int
    writers: int
    workers: bool
    hours: int
    kinds: list[str]
    failing_hour: str
    days: int
    shards: int
    memory: int
    cache: int
    node_cache: int
    repair_after: str
    port: int
    timeout: int

    @property
    def permacode(self) -> Path:
        return self.checkout / "bin/permacode"

    @property
    def seeds(self) -> str:
        return ",".join(f"127.0.0.1:{self.port + i}" for i in range(VOTERS))


def read_options() -> Options:
    parser = argparse.ArgumentParser(
        prog="aged-hour",
        description="Times the hourly load against an aged dictionary on slow disks.",
        epilog="Kinds of hour:\n" + "".join(f"  {k:10} {text}\n" for k, text in KINDS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )

    def option(name: str, default: int | str | Path, text: str) -> None:
        described = f"{text} (default: {default})"
        parser.add_argument(name, type=type(default), default=default, help=described)

    parser.add_argument("--dir", type=Path, help="keep the cluster here, or go on from it")
    option("--checkout", ROOT, "the checkout or unpacked release to time")
    option("--nodes", 8, "at least 4")
    option("--shrink", 16, "a node has this fraction of a real one's data, disk rates and memory")
    option("--writers", 8, f"the parts of each hour's load, at most {FILES}")
    parser.add_argument(
        "--workers",
        action="store_true",
        help="play each kind on warm workers too, marked *, except killed, frozen and pinned",
    )
    option("--hours", 3, "of each kind; 0 only builds")
    option("--kinds", ",".join(KINDS), "in this order")
    parser.add_argument(
        "--failing-hour",
        choices=("usual", "worst", "steady"),
        default="usual",
        help=f"the kind of hour in which a node is {', '.join(FAILURES)} (default: usual)",
    )
    option("--days", 45, "the dictionary's age: 3 billion strings, and 600 million more each day")
    option("--shards", 16, "for each node")
    option("--memory", 3072, "a real node's --memory, in MiB")
    option("--cache", 4096, "a real machine's page cache, in MiB; 0 empties it before each hour")
    option("--node-cache", 0, "a real node's index and cache, in MiB; 0 leaves that to --memory")
    option("--repair-after", "1h", "for the nodes; a short one adds repair to a long hour")
    option("--port", 7600, "the first node's; two for each node follow it")
    option("--timeout", 900, "the most seconds for one load or wait")
    given = parser.parse_args()
    given.kinds, given.checkout = given.kinds.split(","), given.checkout.absolute()
    o = Options(**vars(given))
    if not set(o.kinds) <= set(KINDS):
        parser.error(f"The kinds are {', '.join(KINDS)}.")
    positive = min(o.shrink, o.writers, o.shards, o.memory) > 0
    if o.nodes < 4 or o.writers > FILES or min(o.hours, o.days) < 0 or not positive:
        parser.error("A number is out of its range.")
    if o.workers and o.writers > o.nodes:
        parser.error("--workers needs at least as many nodes as writers.")
    if o.cache and o.cache < 64 * o.shrink:
        parser.error("With under 64 MiB of page cache, the kernel would kill a node that grows.")
    if not o.permacode.is_file():
        parser.error(f"There is no {o.permacode}.")
    if os.geteuid():
        parser.error("Loop devices and control groups need root.")
    return o

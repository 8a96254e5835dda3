"""Builds the dictionary, and plays each kind of hour."""

import contextlib
import functools
import itertools
import json
import random
import shutil
import signal
import statistics
import time
from pathlib import Path

from .building import build
from .cluster import Cluster
from .loads import Loads, Outcome, tally
from .machine import MIB
from .options import FAILURES, Options
from .other_work import OTHER_WORK
from .processes import CantRun, Failed, run
from .report import Report
from .state import State
from .workers import Workers

# Before a steady hour, the returning strings of the hours between these are loaded again.
HOURS_AGO = (96, 72, 48, 24, 12, 0)
# A worker has compiled its code after so many.
WARMING_HOURS = 5
# A node is stopped once writers connect to it, and workers stay connected.
NOT_ON_WORKERS = ("killed", "frozen", "pinned")
PINNED_CALLS, KEYS_A_NODE = 8, 10
# Three replicas of 32 bytes, and room for merges.
IMAGE_BYTES_A_STRING = 4 * 3 * 32


class Hours:
    def __init__(self, options: Options, home: Path, cleanup: contextlib.ExitStack) -> None:
        self.options = options
        self.state = State(options, home)
        self.loads = Loads(options, home)
        cleanup.callback(self.loads.clear)
        image_mib = self.loads.strings // options.nodes * IMAGE_BYTES_A_STRING // MIB + 256
        self.cluster = Cluster(options, home, image_mib, cleanup)
        self.victim = self.cluster.machines[-1]
        self.report = Report(options.shrink)
        self.cleanup, self.home = cleanup, home

    def measure(self) -> None:
        # A checkout builds itself on first use, which a node's memory would not allow.
        run(self.options.permacode, "--version")
        if not self.state.built:
            build(self.options, self.cluster, self.loads, self.state)
        tally("".join(self.state.built))
        if not self.options.hours:
            return
        self.cluster.start()
        self.cluster.settle()
        stored = statistics.median(shutil.disk_usage(m.folder).used for m in self.cluster.machines)
        index = statistics.median(machine.index_bytes() for machine in self.cluster.machines)
        self.report.begin(self.loads.strings, self.state.hours, stored, index)
        workers = self.warm_workers() if self.options.workers else None
        for kind in self.options.kinds:
            for turn in range(self.options.hours):
                self.play(kind, first=turn == 0)
                if workers and kind not in NOT_ON_WORKERS:
                    self.play(kind, first=False, workers=workers)
        self.cluster.stop()
        self.report.end()

    def warm_workers(self) -> Workers:
        workers = Workers(self.options, self.home, self.cleanup)
        for _ in range(WARMING_HOURS):
            self.hour("fast", workers=workers)
        return workers

    def play(self, kind: str, first: bool, workers: Workers | None = None) -> None:
        timed_hour = functools.partial(self.hour, kind, workers=workers)
        failing = self.options.failing_hour.replace("usual", "any")
        if (kind in FAILURES and failing == "steady") or (kind in ("steady", "merging") and first):
            self.replay_last_days()
        elif kind in ("uneven", *FAILURES) or (kind == "usual" and first):
            self.cluster.evict()
            self.hour("fast")
            self.hour("fast")
        match kind:
            case "usual":
                timed_hour()
            case "evicted" | "uneven" | "new":
                self.cluster.evict(every=8 if kind == "uneven" else 1)
                timed_hour(returning="none" if kind == "new" else "any")
            case "killed" | "frozen":
                timed_hour(failing, fault=signal.SIGKILL if kind == "killed" else signal.SIGSTOP)
            case "slow":
                self.victim.slowdown = 10
                timed_hour(failing)
                self.victim.slowdown = 1
            case "restarted":
                self.restart()
                timed_hour()
            case "worst" | "busy":
                timed_hour(returning="worst")
            case "steady" | "merging":
                timed_hour(returning="steady")
            case "recent":
                for _ in range(24 if first else 0):
                    self.hour("fast", returning=kind, writers=1)
                timed_hour(returning=kind)
            case "pinned":
                self.read_pinned()

    def replay_last_days(self) -> None:
        """These loads add no string. If one did, the next hour's codes would fail their check."""
        for hours in itertools.pairwise(HOURS_AGO):
            earlier = ("--returning", "steady", "--returned-earlier", *map(str, hours))
            self.loads.generate(self.state.hours + 1, *earlier)
            self.loads.load_alone(self.loads.inputs())

    def read_pinned(self) -> None:
        """The keys of a call are too few for their reads to be joined."""
        chance = random.Random(self.state.hours + len(self.report.outcomes.get("decode", [])))
        keys = KEYS_A_NODE * self.options.nodes
        codes = [
            "".join(f"{chance.randint(1, self.loads.strings)}\n" for _ in range(keys))
            for _ in range(PINNED_CALLS)
        ]
        lines = codes
        for command in ("decode", "encode"):
            self.cluster.stop()
            self.cluster.start()
            self.cluster.settle()
            began, before = time.monotonic(), self.cluster.usage()
            words = (self.options.permacode, command, "user_id", "-", "--out", "-", "--local")
            lines = [run(*words, stdin=each) for each in lines]
            outcome = Outcome(time.monotonic() - began)
            self.report.add(command, outcome, self.cluster.usage(before), PINNED_CALLS * keys)
        if lines != codes:
            raise Failed("A code's string was encoded as another code.")

    def restart(self) -> None:
        self.cluster.stop()
        self.cluster.evict()
        # The caps stay on until the next hour has ended.
        self.cluster.cap_disks(True)
        began, before = time.monotonic(), self.cluster.usage()
        self.cluster.start()
        self.report.add("(start)", Outcome(time.monotonic() - began), self.cluster.usage(before))

    def hour(
        self,
        kind: str,
        returning: str = "any",
        fault: signal.Signals | None = None,
        writers: int | None = None,
        workers: Workers | None = None,
    ) -> None:
        number, traffic = self.state.hours + 1, ("--returning", returning)
        strings = json.loads(self.loads.generate(number, "--count", *traffic))
        self.cluster.require_running()
        if not self.options.cache:
            self.cluster.evict()
        self.cluster.cap_disks(kind != "fast")
        sockets, due = self.victim.sockets(), fault

        def fail_once_busy() -> None:
            nonlocal due
            if due and 2 * (self.victim.sockets() - sockets) >= self.options.writers:
                self.victim.send(due)
                due = None

        meanwhile = fail_once_busy if fault else self.cluster.require_running
        with contextlib.ExitStack() as beside:
            if kind in OTHER_WORK:
                beside.enter_context(OTHER_WORK[kind](self.cluster, self.loads))
            before = self.cluster.usage()
            outcome = self.loads.load(writers or self.options.writers, meanwhile, workers)
            used = self.cluster.usage(before)
        self.cluster.cap_disks(False)
        tally(self.loads.residue(number, *traffic))
        self.state.hours = number
        self.state.save()
        if due or (fault and not outcome.strikes):
            raise CantRun("The node had done its part before it could be stopped.")
        searched = strings["new" if kind == "new" else "returning"]
        self.report.add(f"{kind}*" if workers else kind, outcome, used, searched)
        if fault:
            self.victim.send(signal.SIGCONT)
            self.cluster.settle()
            self.cluster.start()
        self.cluster.settle()

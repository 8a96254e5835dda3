"""Builds the dictionary, and plays each kind of hour."""

import contextlib
import json
import shutil
import signal
import statistics
import sys
import time
from pathlib import Path

from .cluster import Cluster
from .loads import Loads, Outcome, tally
from .machine import MIB
from .options import Options
from .processes import CantRun, run
from .report import Report
from .state import State

BUILD_LOADS = 11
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

    def measure(self) -> None:
        # A checkout builds itself on first use, which a node's memory would not allow.
        run(self.options.permacode, "--version")
        if len(self.state.built) < BUILD_LOADS:
            self.build()
        tally("".join(self.state.built))
        if not self.options.hours:
            return
        self.cluster.start()
        self.cluster.settle()
        stored = statistics.median(shutil.disk_usage(m.folder).used for m in self.cluster.machines)
        self.report.begin(self.loads.strings, self.state.hours, stored)
        for kind in self.options.kinds:
            for turn in range(self.options.hours):
                self.play(kind, first=turn == 0)
        self.cluster.stop()
        self.report.end(self.options.kinds)

    def build(self) -> None:
        o, built, began = self.options, self.state.built, time.monotonic()
        self.cluster.start(new=not built)
        if not json.loads(run(o.permacode, "status", "--json"))["dictionaries"]:
            run(o.permacode, "create", "user_id", "--shards", o.shards * o.nodes, "--as", "bytes")
        for number in range(len(built), BUILD_LOADS):
            share = ("--part", f"{number}/{BUILD_LOADS}")
            self.loads.generate(0, *share)
            self.loads.load(writers=1, mib=1500, meanwhile=self.cluster.require_running)
            built.append(self.loads.residue(0, *share))
            self.state.save()
            self.cluster.settle()
            seconds = time.monotonic() - began
            print(f"Built {number + 1} of {BUILD_LOADS} in {seconds:.0f} s.", file=sys.stderr)
        self.cluster.stop()

    def play(self, kind: str, first: bool) -> None:
        if kind in ("uneven", "killed", "frozen", "slow") or (kind == "usual" and first):
            self.cluster.evict()
            self.hour("fast")
            self.hour("fast")
        match kind:
            case "usual":
                self.hour(kind)
            case "evicted" | "uneven" | "new":
                self.cluster.evict(every=8 if kind == "uneven" else 1)
                self.hour(kind, returning="none" if kind == "new" else "any")
            case "killed" | "frozen":
                self.hour(kind, fault=signal.SIGKILL if kind == "killed" else signal.SIGSTOP)
            case "slow":
                self.victim.slowdown = 10
                self.hour(kind)
                self.victim.slowdown = 1
            case "restarted":
                self.restart()
                self.hour(kind)
            case "steady":
                for _ in range(24 if first else 0):
                    self.hour("fast", returning="recent", writers=1)
                self.hour(kind, returning="recent")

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
    ) -> None:
        number, traffic = self.state.hours + 1, ("--returning", returning)
        strings = json.loads(self.loads.generate(number, "--count", *traffic))
        self.cluster.require_running()
        if not self.options.cache:
            self.cluster.evict()
        self.cluster.cap_disks(kind != "fast")
        before, sockets, due = self.cluster.usage(), self.victim.sockets(), fault

        def fail_once_busy() -> None:
            nonlocal due
            if due and 2 * (self.victim.sockets() - sockets) >= self.options.writers:
                self.victim.send(due)
                due = None

        meanwhile = fail_once_busy if fault else self.cluster.require_running
        outcome = self.loads.load(writers or self.options.writers, 256, meanwhile)
        used = self.cluster.usage(before)
        self.cluster.cap_disks(False)
        tally(self.loads.residue(number, *traffic))
        self.state.hours = number
        self.state.save()
        if due or (fault and not outcome.strikes):
            raise CantRun("The node had done its part before it could be stopped.")
        self.report.add(kind, outcome, used, strings["new" if kind == "new" else "returning"])
        if fault:
            self.victim.send(signal.SIGCONT)
            self.cluster.settle()
            self.cluster.start()
        self.cluster.settle()

"""The machines together."""

import contextlib
import json
import signal
import threading
import time
from pathlib import Path

from .machine import MIB, Machine, Usage
from .options import Options
from .processes import CantRun, run, wait_for


class Cluster:
    def __init__(
        self, options: Options, home: Path, image_mib: int, cleanup: contextlib.ExitStack
    ) -> None:
        self.options = options
        self.machines = [Machine(options, home, number) for number in range(options.nodes)]
        for machine in self.machines:
            cleanup.callback(machine.tear_down)
            machine.set_up(image_mib)
        self.ended = threading.Event()
        keeper = threading.Thread(target=self.keep_memory_caps, daemon=True)
        keeper.start()
        cleanup.callback(keeper.join)
        cleanup.callback(self.ended.set)

    def keep_memory_caps(self) -> None:
        while not self.ended.wait(0.1):
            for machine in self.machines:
                with contextlib.suppress(OSError):  # The pages are busy.
                    machine.cap_memory()

    def start(self, new: bool = False) -> None:
        """Starts the nodes that are not running, and waits until all are ready."""
        for machine in self.machines:
            if not machine.is_running():
                machine.start()
        if new:
            run(self.options.permacode, "init")
        wait_for("a whole cluster", self.is_whole, self.options.timeout, pause=0.5)

    def stop(self) -> None:
        for machine in self.machines:
            machine.send(signal.SIGTERM)
        wait_for("the nodes to stop", lambda: not any(m.is_running() for m in self.machines), 120)

    def require_running(self) -> None:
        for machine in self.machines:
            if not machine.is_running():
                raise CantRun(f"Node {machine.number} ended:\n{machine.log.read_text()[-1000:]}")

    def is_whole(self) -> bool:
        self.require_running()
        if not all(machine.is_ready() for machine in self.machines):
            return False
        try:
            status = json.loads(run(self.options.permacode, "status", "--json", "--timeout", 5))
        except CantRun:
            return False
        whole = [node for node in status["nodes"] if node["up"] and not node["replicas_behind"]]
        moving = any(d["shards_degraded"] or d["replicas_moving"] for d in status["dictionaries"])
        return status["ready"] and len(whole) == len(self.machines) and not moving

    def usage(self, since: list[Usage] | None = None) -> list[Usage]:
        now = [machine.usage() for machine in self.machines]
        return [a - b for a, b in zip(now, since, strict=True)] if since else now

    def settle(self) -> None:
        """Real hours are an hour apart, so merges end between them."""

        def is_quiet() -> bool:
            before = self.usage()
            time.sleep(1)
            return all(
                used.read_bytes + used.written_bytes < MIB / 8 and used.core_s < 0.1
                for used in self.usage(before)
            )

        wait_for("the nodes to go idle", is_quiet, self.options.timeout, pause=0)

    def evict(self, every: int = 1) -> None:
        for machine in self.machines[::-every]:
            machine.evict()

    def cap_disks(self, on: bool) -> None:
        for machine in self.machines:
            machine.cap_disk(on)

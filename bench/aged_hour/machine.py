"""A node with a file system, a disk and a page cache of its own."""

import contextlib
import os
import signal
import zlib
from dataclasses import astuple, dataclass
from http.client import HTTPConnection
from pathlib import Path

from .options import VOTERS, Options
from .processes import CantRun, Process, run, two_cores, wait_for

MIB = 1 << 20
# One real machine's disk.
IOPS, BYTES_A_SECOND = 3000, 125 * MIB
JVM_MIB, VOTER_MIB = 160, 256


@dataclass(frozen=True)
class Usage:
    core_s: float
    reads: int
    read_bytes: int
    writes: int
    written_bytes: int

    def __sub__(self, earlier: "Usage") -> "Usage":
        return Usage(*(a - b for a, b in zip(astuple(self), astuple(earlier), strict=True)))

    def floor(self, shrink: int) -> float:
        """The seconds that a capped disk needs for this. Reads and writes have a cap each."""
        return shrink * max(
            max(self.reads, self.writes) / IOPS,
            max(self.read_bytes, self.written_bytes) / BYTES_A_SECOND,
        )


def own_group(controller: str) -> Path:
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if controller in controllers.split(","):
            return Path(f"/sys/fs/cgroup/{controller}{path}")
    raise CantRun(f"This machine has no cgroup v1 {controller} controller.")


def remove_group(group: Path) -> None:
    def removed() -> bool:
        with contextlib.suppress(OSError):
            group.rmdir()
        return not group.exists()

    wait_for(f"{group} to empty", removed, 30)


class Machine:
    def __init__(self, options: Options, home: Path, number: int) -> None:
        self.options, self.number = options, number
        self.folder = home / f"node-{number}"
        self.image, self.log = self.folder.with_suffix(".img"), self.folder.with_suffix(".log")
        group = f"aged-hour-{zlib.crc32(bytes(home)):08x}-{number}"
        self.memory, self.blkio = own_group("memory") / group, own_group("blkio") / group
        self.http = f"127.0.0.1:{options.port + options.nodes + number}"
        self.device = ""
        self.slowdown = 1
        self.process: Process | None = None

    def set_up(self, image_mib: int) -> None:
        self.tear_down()  # What a killed run has left.
        if not self.image.exists():
            run("truncate", "-s", image_mib * MIB, self.image)
            layout = ("-b4096", "-m0", "-N16384", "-Jsize=16", "-Elazy_itable_init=0")
            run("mkfs.ext4", "-q", *layout, self.image)
        wait_for(f"{self.image} to be let go", lambda: not run("losetup", "-j", self.image), 30)
        self.folder.mkdir(exist_ok=True)
        # Unmounting frees the device.
        run("mount", "-o", "loop,discard,noatime", self.image, self.folder)
        run("losetup", "--direct-io=on", run("findmnt", "-no", "SOURCE", self.folder).strip())
        self.memory.mkdir()
        self.blkio.mkdir()
        (self.memory / "memory.swappiness").write_text("0")
        device = self.folder.stat().st_dev
        self.device = f"{os.major(device)}:{os.minor(device)}"
        self.cap_memory()

    def tear_down(self) -> None:
        if self.process:
            self.cap_disk(False)  # A process can't die until its reads have ended.
            self.process.end()
        if self.folder.is_mount():
            run("umount", self.folder)
        if self.folder.exists():
            # Or a mount namespace that was made meanwhile would keep the device.
            self.folder.rmdir()
        remove_group(self.memory)
        remove_group(self.blkio)

    def start(self) -> None:
        o = self.options
        mib = max(JVM_MIB + (o.memory - JVM_MIB) // o.shrink, VOTER_MIB * (self.number < VOTERS))
        enter = 'echo $$ >"$1/cgroup.procs" && echo $$ >"$2/cgroup.procs" && shift 2 && exec "$@"'
        words = [
            *("sh", "-c", enter, "sh", self.memory, self.blkio, *two_cores(self.number)),
            *(o.permacode, "node", "--data", self.folder / "node"),
            *("--listen", f"127.0.0.1:{o.port + self.number}", "--seeds", o.seeds),
            *("--memory", f"{mib}m", "--repair-after", o.repair_after),
            *("--http", self.http),
            *(("--cache-mib", o.node_cache // o.shrink) if o.node_cache else ()),
        ]
        self.process = Process(words, self.log, self.log)

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def is_ready(self) -> bool:
        with contextlib.closing(HTTPConnection(self.http, timeout=5)) as connection:
            try:
                connection.request("GET", "/ready")
                return connection.getresponse().status == 200
            except OSError:
                return False

    def sockets(self) -> int:
        if not self.process:
            return 0
        return sum(path.is_socket() for path in Path(f"/proc/{self.process.pid}/fd").iterdir())

    def send(self, number: signal.Signals) -> None:
        """Reaps nothing, so a killed node's times can still be read."""
        if self.process and self.process.returncode is None:
            os.kill(self.process.pid, number)

    def cap_disk(self, on: bool) -> None:
        for unit, rate in (("iops", IOPS), ("bps", BYTES_A_SECOND)):
            limit = max(1, round(rate / self.options.shrink / self.slowdown)) if on else 0
            for way in ("read", "write"):
                cap = self.blkio / f"blkio.throttle.{way}_{unit}_device"
                cap.write_text(f"{self.device} {limit}")

    def cap_memory(self) -> None:
        """The cap follows the JVM's size, or what that leaves unused would swell a small cache."""
        if not self.options.cache:
            return
        stat = dict(line.split() for line in (self.memory / "memory.stat").read_text().splitlines())
        own = int(stat["rss"]) + int((self.memory / "memory.kmem.usage_in_bytes").read_text())
        cache = self.options.cache * MIB // self.options.shrink
        (self.memory / "memory.limit_in_bytes").write_text(str(own + cache))

    def evict(self) -> None:
        run("sync", "-f", self.folder)
        (self.memory / "memory.force_empty").write_text("1")

    def index_bytes(self) -> int:
        return sum(file.stat().st_size for file in self.folder.glob("node/data/*.index"))

    def is_writing_a_pack(self) -> bool:
        return any(self.folder.glob("node/data/*.pack.tmp"))

    def usage(self) -> Usage:
        disk = list(map(int, Path(f"/sys/dev/block/{self.device}/stat").read_text().split()))
        # The cap counts requests before the kernel joins them.
        return Usage(
            core_s=self.process.core_seconds() if self.process else 0,
            reads=disk[0] + disk[1],
            read_bytes=disk[2] * 512,
            writes=disk[4] + disk[5],
            written_bytes=disk[6] * 512,
        )

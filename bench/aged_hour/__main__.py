"""Exits with 0 if every code was right, 1 if one was wrong or a load failed, and otherwise 2."""

import contextlib
import os
import shutil
import signal
import sys
import tempfile
from pathlib import Path

from .hours import Hours
from .options import read_options
from .processes import CantRun, Failed

SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)


def ignore_signals() -> None:
    for number in SIGNALS:
        signal.signal(number, signal.SIG_IGN)


def interrupt(number: int, _: object) -> None:
    ignore_signals()
    sys.exit(128 + number)


def remove_unless_mounted(folder: Path) -> None:
    if not any(path.is_mount() for path in folder.iterdir()):
        shutil.rmtree(folder)


def main() -> None:
    options = read_options()
    for number in SIGNALS:
        signal.signal(number, interrupt)
    with contextlib.ExitStack() as cleanup:
        home = (options.dir or Path(tempfile.mkdtemp(prefix="aged-hour-"))).resolve()
        home.mkdir(parents=True, exist_ok=True)
        if not options.dir:
            cleanup.callback(remove_unless_mounted, home)
        os.environ.pop("PERMACODE_CREDENTIAL", None)
        os.environ.update(XDG_STATE_HOME=str(home / "state"), PERMACODE_CLUSTER=options.seeds)
        try:
            Hours(options, home, cleanup).measure()
        finally:
            ignore_signals()


try:
    main()
except (Failed, CantRun, OSError) as problem:
    print(f"aged-hour: {problem}", file=sys.stderr)
    sys.exit(1 if isinstance(problem, Failed) else 2)

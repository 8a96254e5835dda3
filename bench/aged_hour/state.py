"""What a kept folder holds, so that a later run can go on from it."""

import fcntl
import json
import os
from pathlib import Path

from .options import Options
from .processes import CantRun


class State:
    def __init__(self, o: Options, home: Path) -> None:
        try:
            fcntl.flock(os.open(home, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise CantRun(f"Another run is using {home}.") from None
        self.file = home / "state.json"
        names = ("nodes", "shrink", "days", "shards", "port")
        self.shape = " ".join(f"--{name} {getattr(o, name)}" for name in names)
        # The checker's residue of each load that built the dictionary.
        self.built: list[str] = []
        self.hours = 0
        if self.file.exists():
            shape, self.built, self.hours = json.loads(self.file.read_text())
            if shape != self.shape:
                raise CantRun(f"{home} was built with {shape}.")
        elif any(home.iterdir()):
            raise CantRun(f"{home} holds other files.")
        self.save()

    def save(self) -> None:
        fresh = self.file.with_suffix(".new")
        fresh.write_text(json.dumps([self.shape, self.built, self.hours]))
        fresh.replace(self.file)

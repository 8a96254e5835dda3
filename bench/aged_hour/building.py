"""Loads the dictionary's history, oldest strings first."""

import json
import sys
import time

from .cluster import Cluster
from .loads import Loads
from .options import FILES, Options
from .processes import run
from .state import State

DAYS_A_LOAD = 8
# A cache keeps whole versions, so the last month's must be short.
DAYS_A_RECENT_LOAD, RECENT_DAYS = 2, 30


def build(options: Options, cluster: Cluster, loads: Loads, state: State) -> None:
    began = time.monotonic()
    cluster.start(new=not (cluster.machines[0].folder / "node").exists())
    if not json.loads(run(options.permacode, "status", "--json"))["dictionaries"]:
        loads.create("user_id")
    loads.generate(0)
    files, codes = loads.inputs(), loads.work / "codes"
    codes.mkdir()
    days_a_file = max(1, options.days) / FILES
    together = max(1, min(4, round(DAYS_A_LOAD / days_a_file)))
    for first in range(0, FILES, together):
        if (FILES - first - 1) * days_a_file < RECENT_DAYS:
            load_in_cuts(loads, first, round(days_a_file / DAYS_A_RECENT_LOAD))
        group, out = files[first : first + together], loads.work / f"codes-{first}"
        loads.load_alone(group, "--out", out, "--codes-only")
        for file in group:
            (out / file.name).rename(codes / file.name)
            file.unlink()
        seconds = time.monotonic() - began
        print(f"Built {first + len(group)} of {FILES} in {seconds:.0f} s.", file=sys.stderr)
    state.built.append(loads.residue(0))
    state.save()
    cluster.settle()
    cluster.stop()


def load_in_cuts(loads: Loads, file: int, cuts: int) -> None:
    """Makes a version of each cut of a file but the last."""
    for cut in range(file * cuts, (file + 1) * cuts - 1):
        loads.load_alone([loads.generate_cut(cut, FILES * cuts)])

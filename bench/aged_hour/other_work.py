"""Background work that has just begun when an hour starts."""

import contextlib
from collections.abc import Iterator

from .cluster import Cluster
from .loads import Loads
from .processes import CantRun, Process, run, wait_for

# Four packs of 170 MB, and one shard's whole index, in strings of 17.5 bytes.
STRINGS_IN_LARGEST_MERGE = 50_000_000
PACKS_IN_A_MERGE, REPLICAS = 8, 3
# Each node waits for up to so many more, so that not all merge in one hour.
MOST_LAG = 4


@contextlib.contextmanager
def verifying(cluster: Cluster, loads: Loads) -> Iterator[None]:
    log, before = loads.work / "verify", cluster.usage()
    verify = Process([cluster.options.permacode, "verify", "user_id", "--local"], log, log)
    try:
        wait_for("verify to read", lambda: cluster.usage(before)[0].reads > 8, 60)
        yield
    finally:
        verify.end()


@contextlib.contextmanager
def merging(cluster: Cluster, loads: Loads) -> Iterator[None]:
    """Nodes choose when to merge, so a second dictionary is loaded until one begins."""
    o = cluster.options
    each = STRINGS_IN_LARGEST_MERGE * o.nodes // (o.shrink * REPLICAS * PACKS_IN_A_MERGE)
    cluster.cap_disks(False)
    loads.create("merged")
    most = PACKS_IN_A_MERGE + MOST_LAG
    for cut in range(most):
        may_be_due = cut >= PACKS_IN_A_MERGE - 1
        files = loads.generate_cut(cut, max(most, loads.strings // each))
        cluster.cap_disks(may_be_due)
        loads.load_alone([files], into="merged")
        if may_be_due and a_merge_begins(cluster):
            break
    else:
        raise CantRun("No node began to merge.")
    yield
    cluster.cap_disks(False)
    run(o.permacode, "drop", "merged", "--confirm", "merged")


def a_merge_begins(cluster: Cluster) -> bool:
    try:
        wait_for("a merge", lambda: any(m.is_writing_a_pack() for m in cluster.machines), 5)
    except CantRun:
        return False
    return True


OTHER_WORK = {"busy": verifying, "merging": merging}

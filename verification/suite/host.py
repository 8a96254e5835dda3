"""What a virtual machine's host leaves of its cores."""

from pathlib import Path

# Below this, a test on a real clock still has time to spare.
HARMLESS_STEAL = 0.2


def stolen_share(statistics: Path = Path("/proc/stat")) -> float:
    """The part of all wanted processor time that went to other machines, since the boot."""
    user, nice, system, _, _, irq, softirq, steal = map(int, statistics.read_text().split()[1:9])
    share = steal / max(1, user + nice + system + irq + softirq + steal)
    return share if share > HARMLESS_STEAL else 0

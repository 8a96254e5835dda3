# On slow disks, a small load struck a sound node

- **Found by:** `SlowDisksTest`, on seeds 4, 11 and 19.
- **Showed as:** Two strikes for one hung disk. Every code was right.
- **Cause:** `Stragglers` took a node's recent pace from about a second. Steps that share a disk end together, so few may end in that time.
- **Fix:** A time no longer than the allowed pause gives no recent pace. Counting running steps as done also cured it, but struck failed disks late or never, in at least 14 runs of 40.
- **Test:** `SlowDisksTest`, on seeds 1 to 20.
- **Left:** Late strikes were once seen on seeds 5 and 14. They had gone before this fix, and were never traced.

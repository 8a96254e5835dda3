"""Times the hourly load against an aged dictionary on slow disks. See docs/benchmarks.md."""

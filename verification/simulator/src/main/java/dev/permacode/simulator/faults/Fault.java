package dev.permacode.simulator.faults;

/** What can befall a process or its machine. Most of it is undone after a while. */
enum Fault {
  CRASH,
  POWER_LOSS,
  PAUSE,
  SLOWDOWN,
  CLOCK_STEP,
  /** From all other hosts or some, in one direction or both. */
  CUT_OFF,
  /** Other work takes the kernel's cache, and perhaps most of the disk's time. */
  BUSY_DISK,
  /** Bits flip in the node's own cache, which must cost no more than a read each. */
  FLIPS_IN_CACHE,
  FULL_DISK,
  DISK_ERRORS,
  /** A restart, after which one sound file can't be read for a while. */
  UNREADABLE_FILE,
  ELECTION,
  BLACKOUT,
  /** It fails, hangs or is unmounted, whoever was aimed at. */
  WITNESS_OUTAGE,
  /** Falls on the one disk that {@link DiskHarm} has chosen, whoever was aimed at. */
  DISK_HARM
}

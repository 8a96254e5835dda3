package dev.permacode.bench.timeline;

/** What is sampled on a machine. Each is a running total, in core-seconds unless it says bytes. */
public enum Counter {
  /** The node's and the worker's threads, apart from the next three kinds. */
  WORK,
  COMPILERS,
  COLLECTOR,
  NETWORK,
  /** The kernel's coarser count of {@link #WORK}, which gives only its split. */
  WORK_USER_TICKS,
  WORK_KERNEL_TICKS,
  /** The time that threads were runnable, and had no core. It overlaps the others. */
  RUN_QUEUE,
  /** Idle while a thread was in uninterruptible sleep, which is nearly always for the disk. */
  DISK,
  /** Idle otherwise. */
  IDLE,
  /** Withheld by the hypervisor. */
  STOLEN,
  /** What taking these samples cost, on whichever cores. */
  SAMPLING,
  WRITTEN_BYTES,
  /** Sent by the whole host, so machines that share one all count the same bytes. */
  HOST_SENT_BYTES
}

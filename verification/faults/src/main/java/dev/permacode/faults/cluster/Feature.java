package dev.permacode.faults.cluster;

/** What a trial has besides plain nodes, the client library and the command. */
public enum Feature {
  /** A fan-out of 2, so that a few nodes, and the parts of a load, speak through relays. */
  RELAYS,
  TLS,
  /** The nodes take turns in being in three racks. */
  ZONES,
  /** A gateway, which is failed too, and its callers. */
  GATEWAY,
  /** Commands use a local worker and three of the cluster's, which are failed too. */
  WORKERS,
  /** The commands' inputs and outputs, and the witness, are in a store, which is failed too. */
  S3,
  /** Loads whose strings are contributed by other clients. */
  CREWS,
  /** Rival loads that are large for their writers' memory: they spill, and join in turns. */
  LARGE_LOADS,
  /** Writers are killed as they change their output folders, which are read. */
  OUTPUTS,
  /** New dictionaries are loaded in rival spellings, and altered meanwhile. */
  SPELLINGS,
  /** Tables are imported into new dictionaries, and some of their values erased. */
  IMPORTS,
  /** Names are backed up and erased, and then looked for in every file. */
  ERASURES,
  /** Many small callers get or assign codes, so that their loads are joined. */
  JOINED_LOADS,
  /** Twenty more dictionaries are loaded and read. */
  MANY_DICTIONARIES,
  /** Dictionaries are backed up, renamed, dropped, restored and rolled forward, while in use. */
  LIFETIMES,
  /** SIGTERM is among the random faults. */
  STOPS,
  /** The network knows messages apart, and so can hold some back. */
  LATE_MESSAGES,
  /** The nodes' disk calls can be failed. */
  FAILING_CALLS,
  /**
   * A default witness that is lost in each restore, which so shows only by what nodes remember, or
   * not at all.
   */
  LOST_WITNESS,
  /**
   * The only clients are steady callers of the gateway. Processes keep their default timers, and
   * the witness is a {@link BucketInMemory}.
   */
  TIMED,
  /** Whenever status and verify say that all is well, a cold start checks that it is. */
  COLD_STARTS
}

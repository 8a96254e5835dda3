package dev.permacode.client;

import java.time.Duration;
import java.util.Map;

/**
 * A committed load. The counts of rows are this writer's; the rest is the whole load's.
 *
 * @param invalid the rows that got no code because they are not of the dictionary's kind
 * @param added the strings that got their code from this load
 * @param size the highest code in the version
 * @param strikes how often a node failed or lagged, so that its work went to another
 * @param phases where this writer's time went, in order
 * @param mark what to keep with the load's codes
 */
public record LoadResult(
    String loadId,
    long version,
    long rows,
    long nulls,
    long invalid,
    long added,
    long size,
    int strikes,
    Map<String, Duration> phases,
    Mark mark) {

  /** For a writer whose rows were read by its {@link Crew}. */
  public LoadResult withRows(long allRows, long allNulls, long allInvalid) {
    return new LoadResult(
        loadId, version, allRows, allNulls, allInvalid, added, size, strikes, phases, mark);
  }
}

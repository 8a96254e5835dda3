package dev.permacode.gateway.service;

import dev.permacode.core.PermacodeException;

/** How the heap is shared among the calls that run at once. */
public record CallBudget(int calls, long bytesPerCall) {
  /** The most that is decoded in one piece. A few copies of it exist for a moment. */
  public static final int DECODED_BYTES = 16 << 20;

  /** The most JSON in a request, whose tree takes many times as much. */
  public static final int JSON_BYTES = 1 << 20;

  private static final long LEAST_BYTES_PER_CALL = 128L << 20;
  private static final long BYTES_PER_LANE = 128L << 20;
  private static final int MOST_USUAL_CALLS = 8;
  private static final int MOST_LANES = 16;
  private static final int MOST_MESSAGE_BYTES = 256 << 20;

  public static int usualCalls(long heapBytes) {
    return Math.clamp(heapBytes / (2 * LEAST_BYTES_PER_CALL), 1, MOST_USUAL_CALLS);
  }

  public static CallBudget of(long heapBytes, int calls) {
    if (calls < 1 || heapBytes / calls < LEAST_BYTES_PER_CALL) {
      throw PermacodeException.invalid(
          "There must be 1 call or more, and each needs 200m of --memory. Change that or --calls.");
    }
    return new CallBudget(calls, heapBytes / calls);
  }

  /**
   * What a call keeps in memory until its answer. The rest goes to a temporary file. It leaves a
   * share for each {@linkplain Turns spare turn}.
   */
  public long keptBytes() {
    return bytesPerCall * 3 / 8 * calls / (calls + 2);
  }

  /** A call holds three messages, and the categories of a dictionary-encoded column. */
  public int messageBytes() {
    return (int) Math.min(MOST_MESSAGE_BYTES, bytesPerCall / 16);
  }

  /** What a port may hold of answers that are made, and that their callers have yet to read. */
  public int unreadBytes() {
    return (int) Math.min(Integer.MAX_VALUE, calls * bytesPerCall / 16);
  }

  /** The cores that one call's rows are spread over. */
  public int lanes(int cores) {
    return Math.clamp(bytesPerCall / BYTES_PER_LANE, 1, Math.min(cores, MOST_LANES));
  }
}

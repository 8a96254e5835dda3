package dev.permacode.faults.check;

/** A broken promise, and the evidence. */
public record Violation(Rule rule, String evidence) {
  public enum Rule {
    /** Promise 1: a load that was confirmed, or whose codes were seen, is there for ever. */
    SAVED,
    /** Promise 2: one code for each string, and one string for each code. */
    ONE_TO_ONE,
    /** Promise 3: versions and codes have no gaps. */
    DENSE,
    /** Promise 4: a reader sees all of its version and nothing later. */
    PINNED,
    /** Promise 5: a version adds one whole run of each part, and nothing else. */
    WHOLE,
    /** A run that was told it committed nothing never appears. */
    REFUSAL,
    /** A load id commits once, and every run of it is told the same. */
    RETRY,
    /** "Latest" includes all that was seen before it began, and nothing is seen before its load. */
    REAL_TIME,
    /** No load commits while versions may be lost. */
    HALT,
    /** A resumption retires the codes that it was told to, once, and none is given again. */
    RESUMPTION,
    /** A mark names its version, and two mix if and only if one's version leads to the other's. */
    MARKS,
    /** An output folder is read whole or refused, and a finished one is read. */
    OUTPUT,
    /** Spellings stop a load only in a dictionary without a kind. */
    SPELLING,
    /** Something that the recorder watched for. */
    EXPECTED
  }

  @Override
  public String toString() {
    return rule + ": " + evidence;
  }
}

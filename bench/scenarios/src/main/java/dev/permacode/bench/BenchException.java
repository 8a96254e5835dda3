package dev.permacode.bench;

/** A wrong answer, or a step that failed. Either way the run has no result. */
public final class BenchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BenchException(String sentence) {
    super(sentence);
  }
}

package dev.permacode.formats.text;

import dev.permacode.formats.ReadOptions;

/** A problem with the current row. Whoever catches it knows the file and works out the line. */
final class BadRow extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String problem;

  BadRow(String problem) {
    super(problem);
    this.problem = problem;
  }

  /** For a row that can be read in two ways. */
  static BadRow unlessExact(String problem) {
    return new BadRow(problem + ReadOptions.OR_EXACT);
  }

  String problem() {
    return problem;
  }
}

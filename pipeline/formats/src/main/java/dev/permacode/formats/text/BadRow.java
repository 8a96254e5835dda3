package dev.permacode.formats.text;

/** A problem with the current row. Whoever catches it knows the file and works out the line. */
final class BadRow extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String problem;

  BadRow(String problem) {
    super(problem);
    this.problem = problem;
  }

  String problem() {
    return problem;
  }
}

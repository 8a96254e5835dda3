package dev.permacode.formats.parquet;

import org.jspecify.annotations.Nullable;

/** What is wrong with a file's bytes, on its way to the code that knows the file's name and row. */
final class BadData extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** The problem is one or more sentences, starting in lower case. */
  BadData(String problem) {
    super(problem);
  }

  private BadData(String problem, @Nullable Throwable cause) {
    super(problem, cause);
  }

  static BadData damaged(String symptom) {
    return damaged(symptom, null);
  }

  static BadData damaged(String symptom, @Nullable Throwable cause) {
    return new BadData("it is damaged: " + symptom + ". Copy or write the file again.", cause);
  }

  String problem() {
    return String.valueOf(getMessage());
  }
}

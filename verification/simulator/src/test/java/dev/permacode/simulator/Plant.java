package dev.permacode.simulator;

/**
 * A bug to be planted in a copy of the product's source. When that source changes so that an edit
 * no longer applies, move the edit to wherever the rule is now kept.
 */
record Plant(String name, String command, Edit... edits) {
  private static final String STORMS = "run 1 5000 1";

  Plant(String name, Edit... edits) {
    this(name, STORMS, edits);
  }

  /** Replaces the one place in the class that reads as {@code sound}, spacing aside. */
  record Edit(String className, String sound, String broken) {}

  @Override
  public String toString() {
    return name;
  }
}

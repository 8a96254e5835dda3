package dev.permacode.formats.store;

/** Who may read a file, besides its owner: everyone, nobody, or the group of that number. */
public record Audience(long group) {
  public static final Audience EVERYONE = new Audience(-1);
  public static final Audience NOBODY = new Audience(-2);

  /** Those who are certainly in both. */
  public Audience and(Audience other) {
    if (equals(other) || other.equals(EVERYONE)) {
      return this;
    }
    return equals(EVERYONE) ? other : NOBODY;
  }
}

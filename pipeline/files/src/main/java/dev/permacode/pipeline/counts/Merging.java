package dev.permacode.pipeline.counts;

/**
 * The user's word on what may be counted together.
 *
 * @param assumeSame whether codes or groups are the same unless their marks show otherwise
 */
public record Merging(boolean assumeSame, Synonyms synonyms) {
  public static final Merging DEFAULT = new Merging(false, Synonyms.UNSAID);
}

package dev.permacode.pipeline.counts;

import java.util.Map;

/**
 * The user's word on what may be counted together.
 *
 * @param assumeSame whether codes or groups are the same unless their marks show otherwise
 * @param synonyms for the names of files, and for any column that has no entry
 */
public record Merging(boolean assumeSame, Synonyms synonyms, Map<String, Synonyms> byColumn) {
  public static final Merging DEFAULT = new Merging(false, Synonyms.UNSAID, Map.of());

  public Synonyms synonymsOf(String column) {
    return byColumn.getOrDefault(column, synonyms);
  }

  /** What the user types before a kind, to give it to this column. */
  String optionFor(String column) {
    return byColumn.size() > 1 ? "--as " + column + "=" : "--as ";
  }
}

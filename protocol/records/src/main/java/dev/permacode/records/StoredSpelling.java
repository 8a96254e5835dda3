package dev.permacode.records;

import dev.permacode.core.values.Spelling;
import dev.permacode.core.wire.Tag;
import java.util.List;

/** A {@link Spelling} on disk, with its family and style by name. */
public record StoredSpelling(
    @Tag(1) String family, @Tag(2) String style, @Tag(3) int size, @Tag(4) String text) {
  public static List<StoredSpelling> of(List<Spelling> spellings) {
    return spellings.stream()
        .map(s -> new StoredSpelling(s.family().name(), s.style().name(), s.size(), s.text()))
        .toList();
  }

  public Spelling toSpelling() {
    return new Spelling(Spelling.Family.valueOf(family), Spelling.Style.valueOf(style), size, text);
  }
}

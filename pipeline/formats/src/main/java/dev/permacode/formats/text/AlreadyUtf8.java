package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Utf8;

/** Knows a file in UTF-8 that is read in another encoding, by its values beyond ASCII. */
final class AlreadyUtf8 {
  private final TextFile file;
  private final boolean isPossible;
  private final boolean hasLongCharacters;
  private long firstOffset = Long.MAX_VALUE;
  private boolean isDisproved;

  AlreadyUtf8(TextFile file) {
    this.file = file;
    isPossible = !file.encoding().equals(UTF_8) && !Encodings.isWide(file.encoding());
    hasLongCharacters = isPossible && file.encoding().newEncoder().maxBytesPerChar() > 1;
  }

  void add(Rows row) {
    if (!isPossible || isDisproved) {
      return;
    }
    // Characters of several bytes are often UTF-8 by chance, so there it takes every cell.
    isDisproved = hasLongCharacters && !isUtf8(row.text().getBytes(file.encoding()));
    if (row.valueLength > 0 && row.rowOffset() < firstOffset) {
      byte[] written = row.valueText().getBytes(file.encoding());
      if (isUtf8(written) && new String(written, UTF_8).length() < written.length) {
        firstOffset = row.rowOffset();
      }
    }
  }

  private static boolean isUtf8(byte[] bytes) {
    return Utf8.isValid(bytes, 0, bytes.length);
  }

  void add(AlreadyUtf8 other) {
    firstOffset = Math.min(firstOffset, other.firstOffset);
    isDisproved |= other.isDisproved;
  }

  void judge() {
    if (firstOffset < Long.MAX_VALUE && !isDisproved && !file.options().kindGuardsValues()) {
      throw file.errorAt(
          firstOffset,
          0,
          BadRow.unlessExact(
              "the value can be read as UTF-8 as well as "
                  + file.encoding()
                  + ". Only if the file was saved as UTF-8, leave out --encoding."));
    }
  }
}

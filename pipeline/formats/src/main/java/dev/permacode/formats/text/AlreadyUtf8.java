package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Utf8;
import java.nio.charset.Charset;

/** Knows a file in UTF-8 that is read in another encoding, by its values beyond ASCII. */
final class AlreadyUtf8 {
  private final TextFile file;
  private final boolean isPossible;
  private long firstOffset = Long.MAX_VALUE;
  private boolean isDisproved;

  AlreadyUtf8(TextFile file) {
    this.file = file;
    isPossible = !file.encoding().equals(UTF_8) && !Encodings.isWide(file.encoding());
  }

  void add(Rows row) {
    if (!isPossible || isDisproved || row.valueLength <= 0) {
      return;
    }
    String text = row.valueText();
    if (text.length() == row.valueLength) {
      return;
    }
    Charset encoding = file.encoding();
    byte[] written = text.getBytes(encoding);
    if (Utf8.isValid(written, 0, written.length)
        && new String(written, UTF_8).length() < written.length) {
      firstOffset = Math.min(firstOffset, row.rowOffset());
    } else {
      // Characters of several bytes are often UTF-8 by chance, so there it takes every value.
      isDisproved = written.length > text.length();
    }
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
              "the value is UTF-8, and not " + file.encoding() + ". Leave out --encoding."));
    }
  }
}

package dev.permacode.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class Utf8Test {
  /** The bytes on both sides of every boundary in the standard's table. */
  private static final byte[] EDGES =
      HexFormat.of().parseHex("7f808f909fa0bfc1c2dfe0e1ecedeeeff0f1f3f4f5");

  @Test
  void agreesWithTheJdk() {
    int kinds = EDGES.length;
    for (int choice = 0; choice < kinds * kinds * kinds * kinds; choice++) {
      // After some ASCII, so that the four bytes fall on every place in a word.
      byte[] bytes = new byte[choice % 11 + 4];
      for (int at = bytes.length - 4, rest = choice; at < bytes.length; at++, rest /= kinds) {
        bytes[at] = EDGES[rest % kinds];
      }
      CharBuffer characters = CharBuffer.allocate(bytes.length);
      boolean valid =
          !UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes), characters, true).isError();
      assertThat(Utf8.isValid(bytes, 0, bytes.length))
          .as(() -> HexFormat.of().formatHex(bytes))
          .isEqualTo(valid);
    }
  }
}

package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigitMemberTest {
  private static byte[] inflated(ChunkSink stored) throws IOException {
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(stored.toArray()))) {
      return in.readAllBytes();
    }
  }

  private static ChunkSink linesOf(String opening) {
    ChunkSink chunk = new ChunkSink();
    chunk.add("user_id_code\n".getBytes(US_ASCII));
    long[] codes = new Random(1).longs(20_000, 1, 300_000_000).toArray();
    var _ = chunk.addLines(codes, 0, opening.getBytes(US_ASCII), new byte[] {'\n'});
    return chunk;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 1023, 1024, 1025, 1028, 300_001})
  void zlibReadsAnyBytes(int length) throws IOException {
    Random random = new Random(length);
    for (int otherPercent = 0; otherPercent <= 100; otherPercent += 5) {
      ChunkSink chunk = new ChunkSink();
      for (int at = 0; at < length; at++) {
        boolean isOther = random.nextInt(100) < otherPercent;
        chunk.add(isOther ? random.nextInt(256) : "0123456789\r\n".charAt(random.nextInt(12)));
      }
      ChunkSink stored = new ChunkSink();

      DigitMember.write(chunk, stored);

      assertThat(inflated(stored)).isEqualTo(chunk.toArray());
    }
  }

  @Test
  void itHalvesLinesOfCodesAndLeavesOtherTextToZlib() throws IOException {
    ChunkSink codes = linesOf("");
    byte[] text = codes.toArray();
    assertThat(DigitMember.suits(codes)).isTrue();
    assertThat(DigitMember.suits(linesOf("a,"))).isFalse();

    ChunkSink stored = new Codecs.Gzip(false).compress(codes);

    assertThat(stored.size()).isLessThan(text.length / 2);
    assertThat(inflated(stored)).isEqualTo(text);
  }
}

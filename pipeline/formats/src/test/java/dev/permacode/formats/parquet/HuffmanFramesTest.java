package dev.permacode.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HuffmanFramesTest {
  private final HuffmanFrames frames = new HuffmanFrames();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1023, 1024, 1025, 1026, 1027, 65_536, 65_537, 67_001, 300_000})
  void theLibraryReadsEveryFrame(int length) {
    Random random = new Random(length);
    for (int trial = 0; trial < 60; trial++) {
      int[] alphabet = random.ints(1 + trial, 0, 128).toArray();
      int raw = random.nextInt(1, 5000);
      byte[] page = new byte[raw + length];
      random.nextBytes(page);
      for (int at = raw; at < page.length; at++) {
        page[at] =
            (byte) alphabet[(int) (alphabet.length * Math.pow(random.nextDouble(), 1 + trial % 9))];
      }
      frames.learn(page, raw, Math.min(length, 4096));
      for (int unseen = 0; unseen < length / 200; unseen++) {
        page[raw + random.nextInt(length)] = (byte) random.nextInt(128);
      }

      Slice frame =
          Objects.requireNonNull(
              frames.frameOf(new Slice(page, 0, page.length), raw, new Buffer()));

      assertThat(Zstd.decompress(Arrays.copyOf(frame.bytes(), frame.remaining()), page.length))
          .isEqualTo(page);
    }
  }

  @Test
  void aByteOutsideAsciiIsLeftToTheLibraryWhereverItIs() {
    byte[] page = new byte[2047];
    frames.learn(page, 0, page.length);
    for (int at = 1; at < page.length; at++) {
      page[at] = (byte) (128 | at);
      assertThat(frames.frameOf(new Slice(page, 0, page.length), 1, new Buffer())).isNull();
      page[at] = 0;
    }
    assertThat(frames.frameOf(new Slice(page, 0, page.length), 1, new Buffer())).isNotNull();
  }

  @Test
  void soIsTextThatWouldGrow() {
    byte[] page = new byte[100_000];
    frames.learn(page, 0, page.length);
    Arrays.fill(page, (byte) 'x');
    assertThat(frames.frameOf(new Slice(page, 0, page.length), 1, new Buffer())).isNull();
  }
}

package dev.permacode.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.permacode.core.Bytes;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodeFrameTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16, 17, 32, 33, 144, 145, 1000, 16_401, 16_402, Page.MOST_ROWS})
  void theLibraryReadsEveryFrameAsThisDoes(int codes) {
    Random random = new Random(codes);
    for (int bits = 0; bits < Long.SIZE - 1; bits++) {
      long differing = (1L << bits) - 1;
      long common = random.nextLong() & ~differing;
      byte[] page = new byte[random.nextInt(6, 30) + codes * Long.BYTES];
      random.nextBytes(page);
      for (int code = 1; code <= codes; code++) {
        Bytes.setLong(
            page, page.length - code * Long.BYTES, common | (random.nextLong() & differing));
      }

      Slice made = CodeFrame.of(new Slice(page, 0, page.length), codes, differing, new Buffer());
      byte[] frame = Arrays.copyOf(made.bytes(), made.remaining());

      assertThat(frame.length)
          .isLessThan(200 + codes * (bits > 40 ? 8 : Math.max(1, Math.ceilDiv(bits, 8))));
      assertThat(Zstd.decompress(frame, page.length)).isEqualTo(page);
      assertThat(expand(frame, page.length)).isEqualTo(page);
      for (int trial = 0; trial < 200_000 / (1000 + codes); trial++) {
        byte[] damaged =
            Arrays.copyOf(frame, frame.length + (trial % 8 == 0 ? random.nextInt(-9, 9) : 0));
        int at = random.nextInt(Math.min(damaged.length, 200));
        damaged[trial % 4 == 0 ? damaged.length - 1 - at : at] ^= (byte) (1 << random.nextInt(9));
        byte[] expanded = expand(damaged, page.length);
        if (expanded != null) {
          assertThat(expanded).isEqualTo(Zstd.decompress(damaged, page.length));
        }
      }
    }
  }

  private static byte[] expand(byte[] frame, int size) {
    byte[] content = new byte[size];
    return CodeFrame.expand(new Slice(frame, 0, frame.length), content, size) ? content : null;
  }
}

package dev.permacode.formats.text;

import static dev.permacode.formats.Input.Layout.WHOLE_TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.Options;
import dev.permacode.formats.Source;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.CompressionCodecFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each codec against Hadoop's own streams, or another library's. */
class CodecsTest extends TextTestBase {
  record Peer(String ending, String name) {
    private CompressionCodec hadoop() {
      return new CompressionCodecFactory(new Configuration(false)).getCodecByName(name);
    }

    byte[] compress(String text) throws IOException {
      ByteArrayOutputStream stored = new ByteArrayOutputStream();
      try (OutputStream out =
          hadoop() != null
              ? hadoop().createOutputStream(stored)
              : new CompressorStreamFactory().createCompressorOutputStream(name, stored)) {
        out.write(text.getBytes(ISO_8859_1));
      }
      return stored.toByteArray();
    }

    String decompress(String stored) throws IOException {
      InputStream bytes = new ByteArrayInputStream(stored.getBytes(ISO_8859_1));
      try (InputStream in =
          hadoop() != null
              ? hadoop().createInputStream(bytes)
              : new CompressorStreamFactory(true).createCompressorInputStream(name, bytes)) {
        return new String(in.readAllBytes(), ISO_8859_1);
      }
    }
  }

  static Stream<Peer> peers() {
    return Stream.of(
        new Peer(".txt.bz2", "bzip2"),
        new Peer(".txt.deflate", "default"),
        new Peer(".txt.lz4", "lz4"),
        new Peer(".txt.snappy", "snappy"),
        new Peer(".txt.xz", "xz"),
        new Peer(".txt.lz4", "lz4-framed"),
        new Peer(".txt.snappy", "snappy-framed"));
  }

  private Input openBytes(String ending, byte[]... parts) throws IOException {
    try (OutputStream out = Files.newOutputStream(file(ending))) {
      for (byte[] part : parts) {
        out.write(part);
      }
    }
    return Formats.open(new Source(file(ending)), null, Options.of(options));
  }

  @ParameterizedTest
  @MethodSource("peers")
  void joinedPartsAreReadAndTheOutputIsOfTheSameKind(Peer peer) throws IOException {
    // The other library takes minutes to make a large LZ4 frame.
    int rows = peer.name.equals("lz4-framed") ? 100 : 20_000;
    List<String> codes =
        new Random(1).longs(rows, 1, Long.MAX_VALUE).mapToObj(n -> "" + n).toList();
    String text = String.join("\n", codes) + "\n";
    Input input = openBytes(peer.ending, peer.compress(text), peer.compress("7\n"));
    assertThat(peer.decompress(encode(peer.ending, input, WHOLE_TABLE, Long::parseLong)))
        .isEqualTo(text + "7\n");

    String empty =
        encode(peer.ending, openBytes(peer.ending, peer.compress("")), WHOLE_TABLE, _ -> 1);
    assertThat(peer.decompress(empty)).isEmpty();
    assertThat(values(openBytes(peer.ending, empty.getBytes(ISO_8859_1)))).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("peers")
  void aCutIsRefusedAndOtherDamageNamesTheFile(Peer peer) throws IOException {
    byte[] whole = peer.compress("alpha\nbeta\ngamma\n");
    for (int at = 0; at < whole.length; at++) {
      byte[] cut = Arrays.copyOf(whole, at);
      // Snappy's frames have no end, so their first ten bytes are a file with no rows.
      if (!peer.name.equals("snappy-framed") || at != 10) {
        assertThatThrownBy(() -> values(openBytes(peer.ending, cut)), "cut at %d", at)
            .hasMessageContaining("cut short");
      }
      byte[] flipped = whole.clone();
      flipped[at] ^= 0x10;
      try {
        var _ = values(openBytes(peer.ending, flipped));
      } catch (PermacodeException e) {
        assertThat(e).hasMessageStartingWith(file(peer.ending).toString());
      }
    }
  }

  @ParameterizedTest
  @MethodSource("peers")
  void aFileThatIsReadAsTextIsToldItsCodec(Peer peer) throws IOException {
    byte[] stored = peer.compress("alpha\nbeta\ngamma\n");
    assertThatThrownBy(() -> openBytes(".txt", stored))
        .hasMessageContaining("Add " + peer.ending.substring(".txt".length()) + " to its name");
  }

  @Test
  void aSnappyChunkIsNotSkippedForAFlippedBit() throws IOException {
    byte[] stored = new Peer(".txt.snappy", "snappy-framed").compress("alpha\nbeta\n");
    byte[] padding = {(byte) 0xfe, 1, 0, 0, 0};
    assertThat(values(openBytes(".txt.snappy", stored, padding))).containsExactly("alpha", "beta");
    stored[10] ^= (byte) 0x80;
    assertThatThrownBy(() -> values(openBytes(".txt.snappy", stored)))
        .hasMessageContaining("corrupt");
  }

  @Test
  void zerosAfterGzipArePaddingOnlyIfThatIsSaidAndTheyEndTheFile() throws IOException {
    byte[] member = new Peer(".txt.gz", "gzip").compress("alpha\n");
    byte[] padded = Arrays.copyOf(member, 512);
    assertThatThrownBy(() -> values(openBytes(".txt.gz", padded))).hasMessageContaining("--as-is");
    byte[] zeroed = new byte[member.length];
    assertThatThrownBy(() -> values(openBytes(".txt.gz", member, zeroed)))
        .hasMessageContaining("--as-is");
    assertThatThrownBy(() -> values(openBytes(".txt.gz", member, zeroed, member)))
        .hasMessageContaining("corrupt");
    options = "--as-is";
    assertThatThrownBy(() -> values(openBytes(".txt.gz", member, zeroed, member)))
        .hasMessageContaining("corrupt");
    assertThat(values(openBytes(".txt.gz", padded))).containsExactly("alpha");
    assertThatThrownBy(() -> values(openBytes(".txt.gz", padded, padded)))
        .hasMessageContaining("corrupt");
  }

  @Test
  void aLittleTextInTheLargestWindowIsRead() throws IOException {
    ByteArrayOutputStream stored = new ByteArrayOutputStream();
    try (OutputStream out = new ZstdOutputStream(stored)) {
      out.write("a\n".getBytes(ISO_8859_1));
    }
    byte[] frame = stored.toByteArray();
    frame[5] = (byte) ((31 - 10) << 3);
    assertThat(values(openBytes(".txt.zst", frame))).containsExactly("a");
  }

  @Test
  void aWindowWaitsForOtherFilesButNotForItsOwn() throws Exception {
    Source first = new Source(Files.createFile(file(".1")));
    WindowMemory holder = new WindowMemory(first);
    WindowMemory sameFile = new WindowMemory(first);
    WindowMemory otherFile = new WindowMemory(new Source(Files.createFile(file(".2"))));
    holder.reserve(Long.MAX_VALUE);
    sameFile.reserve(Long.MAX_VALUE);
    Thread waiter = Thread.ofPlatform().start(() -> otherFile.reserve(Long.MAX_VALUE));
    while (waiter.isAlive() && waiter.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertThat(waiter.isAlive()).isTrue();
    holder.release();
    sameFile.release();
    waiter.join();
    otherFile.release();
  }
}

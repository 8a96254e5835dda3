package dev.permacode.pipeline.dataset;

import dev.permacode.formats.Source;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.HexFormat;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What a dataset says of one of its files, in a folder's manifest or a table's metadata. */
public interface FileRecord {
  /** The file's columns that hold codes, by name. */
  Map<String, NamedMark> codeColumns();

  /** Of the codes in a file that has no columns, such as a bitmap. */
  @Nullable NamedMark origin();

  /** As {@link #checksumText} gives it, or null if the dataset keeps none. */
  @Nullable String checksum();

  /** What to tell the user of a file that doesn't have the checksum. */
  String refusalIfChanged();

  /** The facts alone, which is how they go to a worker. */
  record Stated(
      Map<String, NamedMark> codeColumns,
      @Nullable NamedMark origin,
      @Nullable String checksum,
      String refusalIfChanged)
      implements FileRecord {
    public static Stated of(FileRecord other) {
      return new Stated(
          other.codeColumns(), other.origin(), other.checksum(), other.refusalIfChanged());
    }
  }

  static String checksumText(CRC32C checksum) {
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }

  /** Whether the file has the checksum, if there is one. It reads all of the file. */
  default boolean matches(Source source) {
    String expected = checksum();
    if (expected == null) {
      return true;
    }
    CRC32C found = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(source.sizeBytes(), 1, 256 << 10));
    try (SeekableByteChannel file = source.open()) {
      while (file.read(buffer.clear()) >= 0) {
        found.update(buffer.flip());
      }
    } catch (IOException e) {
      throw source.unreadable(e);
    }
    return expected.equals(checksumText(found));
  }
}

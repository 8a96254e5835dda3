package dev.permacode.consensus;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.thirdparty.com.google.common.io.ByteStreams;

/** A file that is replaced whole: an 8-byte label, the content, and a CRC32C of both. */
final class CheckedFile {
  private static final int BUFFER_BYTES = 1 << 16;

  interface Content {
    void writeTo(DataOutputStream out) throws IOException;
  }

  private CheckedFile() {}

  /** Returns once the file, and its name, would survive a power loss. */
  static void write(Path file, long label, Content content) throws IOException {
    Path partial = file.resolveSibling("partial");
    CRC32C checksum = new CRC32C();
    try {
      try (DataOutputStream out =
          new DataOutputStream(
              new BufferedOutputStream(
                  new CheckedOutputStream(Files.newOutputStream(partial), checksum),
                  BUFFER_BYTES))) {
        out.writeLong(label);
        content.writeTo(out);
      }
      byte[] trailer = ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array();
      Files.write(partial, trailer, StandardOpenOption.APPEND);
      CatalogFolder.sync(partial);
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partial);
    }
    CatalogFolder.sync(file.resolveSibling("."));
  }

  static boolean isIntact(Path file, long label) throws IOException {
    return labelIfIntact(file).equals(OptionalLong.of(label));
  }

  static OptionalLong labelIfIntact(Path file) throws IOException {
    long left = Files.size(file) - Long.BYTES - Integer.BYTES;
    if (left < 0) {
      return OptionalLong.empty();
    }
    CRC32C checksum = new CRC32C();
    try (DataInputStream in =
        new DataInputStream(new CheckedInputStream(Files.newInputStream(file), checksum))) {
      long label = in.readLong();
      for (byte[] buffer = new byte[BUFFER_BYTES]; left > 0; left -= buffer.length) {
        in.readFully(buffer, 0, (int) Math.min(left, buffer.length));
      }
      return (int) checksum.getValue() == in.readInt()
          ? OptionalLong.of(label)
          : OptionalLong.empty();
    }
  }

  /** The content of a file that {@link #isIntact}. */
  static DataInputStream open(Path file) throws IOException {
    long length = Files.size(file) - Long.BYTES - Integer.BYTES;
    InputStream in = Files.newInputStream(file);
    in.skipNBytes(Long.BYTES);
    InputStream content = ByteStreams.limit(in, length);
    return new DataInputStream(new BufferedInputStream(content, BUFFER_BYTES));
  }
}

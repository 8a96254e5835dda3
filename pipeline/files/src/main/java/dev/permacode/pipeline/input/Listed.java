package dev.permacode.pipeline.input;

import dev.permacode.formats.Source;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.CRC32C;

/** A file that a job has put in a folder, or means to. */
public record Listed(Location folder, Account account, String name) {
  private static final int READ_BYTES = 256 << 10;

  Location location() {
    return folder.resolve(name);
  }

  /** Whether the file has the manifest's checksum, if there is one. It reads all of the file. */
  public boolean matches(Source source) {
    Manifest.Entry entry = account instanceof Manifest manifest ? manifest.files().get(name) : null;
    if (entry == null || entry.content() == null) {
      return true;
    }
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(source.sizeBytes(), 1, READ_BYTES));
    try (SeekableByteChannel file = source.open()) {
      while (file.read(buffer.clear()) >= 0) {
        checksum.update(buffer.flip());
      }
    } catch (IOException e) {
      throw source.unreadable(e);
    }
    return entry.content().crc32c().equals(Manifest.Content.checksumText(checksum));
  }
}

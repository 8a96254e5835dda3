package dev.permacode.pipeline.folders.input;

import dev.permacode.formats.Source;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.zip.CRC32C;

/** A file that a job has put in a folder. */
public record Listed(Location folder, Manifest manifest, String name) {
  private static final int READ_BYTES = 256 << 10;

  /** Below the DIR that its job was given. */
  String nameInOutput() {
    return manifest.place() instanceof Manifest.Revised place ? place.below() + name : name;
  }

  /** Whether the file has the manifest's checksum, if there is one. It reads all of the file. */
  public boolean matches(Source source) {
    Manifest.Entry entry = manifest.files().get(name);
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

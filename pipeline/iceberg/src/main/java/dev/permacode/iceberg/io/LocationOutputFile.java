package dev.permacode.iceberg.io;

import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/**
 * A file for Iceberg to write. It appears whole when its stream is closed, and then outlasts a
 * power failure, since a commit is about to name it.
 *
 * @param location as the table's metadata spells it
 */
record LocationOutputFile(String location, Location file) implements OutputFile {
  @Override
  public InputFile toInputFile() {
    return new LocationInputFile(location, file);
  }

  /** Iceberg gives every file a random name, so one that is there already is never replaced. */
  @Override
  public PositionOutputStream createOrOverwrite() {
    return create();
  }

  @Override
  public PositionOutputStream create() {
    return new PositionOutputStream() {
      private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      private boolean closed;

      @Override
      public long getPos() {
        return bytes.size();
      }

      @Override
      public void write(int one) {
        bytes.write(one);
      }

      @Override
      public void write(byte[] from, int offset, int length) {
        bytes.write(from, offset, length);
      }

      @Override
      public void close() throws IOException {
        if (!closed) {
          closed = true;
          store(bytes.toByteArray());
        }
      }
    };
  }

  private void store(byte[] bytes) throws IOException {
    List<Location> changed = LocationFileIO.foldersThatGain(file);
    // Only a bucket's policy says who may read its objects.
    Audience audience =
        file instanceof LocalFile ? MetadataAudience.of(location, bytes) : Audience.EVERYONE;
    // After a lost answer, the file that is in the way is this call's own.
    if (!file.create(audience, bytes) && !holds(bytes)) {
      throw new FileAlreadyExistsException(location);
    }
    for (Location folder : changed) {
      folder.flush();
    }
  }

  private boolean holds(byte[] bytes) throws IOException {
    try (InputStream stored = toInputFile().newStream()) {
      return Arrays.equals(stored.readAllBytes(), bytes);
    }
  }
}

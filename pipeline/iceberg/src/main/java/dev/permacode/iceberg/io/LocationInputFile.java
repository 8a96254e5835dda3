package dev.permacode.iceberg.io;

import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file for Iceberg to read.
 *
 * @param location as the table's metadata spells it
 * @param listedBytes null if the metadata doesn't say
 */
record LocationInputFile(String location, Location file, @Nullable Long listedBytes)
    implements InputFile {
  LocationInputFile(String location, Location file) {
    this(location, file, null);
  }

  @Override
  public boolean exists() {
    try {
      return file.status() != null;
    } catch (IOException e) {
      throw LocationFileIO.unchecked(e);
    }
  }

  @Override
  public long getLength() {
    if (listedBytes != null) {
      return listedBytes;
    }
    try (SeekableByteChannel channel = file.open()) {
      return channel.size();
    } catch (IOException e) {
      throw LocationFileIO.unchecked(e);
    }
  }

  @Override
  public SeekableInputStream newStream() {
    try {
      SeekableByteChannel channel = file.open();
      long bytes = channel.size();
      if (listedBytes != null && bytes != listedBytes) {
        channel.close();
        Damage.checkBytes(location, bytes, listedBytes);
      }
      return new ChannelStream(channel);
    } catch (IOException e) {
      throw LocationFileIO.unchecked(e);
    }
  }

  private static final class ChannelStream extends SeekableInputStream {
    private final SeekableByteChannel channel;
    private final InputStream bytes;

    ChannelStream(SeekableByteChannel channel) {
      this.channel = channel;
      bytes = Channels.newInputStream(channel);
    }

    @Override
    public long getPos() throws IOException {
      return channel.position();
    }

    @Override
    public void seek(long position) throws IOException {
      channel.position(position);
    }

    @Override
    public int read() throws IOException {
      return bytes.read();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      return bytes.read(into, offset, length);
    }

    @Override
    public void close() throws IOException {
      bytes.close();
    }
  }
}

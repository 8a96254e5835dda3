package dev.permacode.simulator.world;

import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import dev.permacode.store.ReadOnlyChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A flat folder that no fault touches, or a file in it. It takes no drafts. */
public record MemoryLocation(SortedMap<String, byte[]> files, String name) implements Location {
  public MemoryLocation() {
    this(new TreeMap<>(), "");
  }

  @Override
  public @Nullable Location parent() {
    return name.isEmpty() ? null : resolve("");
  }

  @Override
  public Location resolve(String below) {
    return new MemoryLocation(files, below);
  }

  @Override
  public Location real() {
    return this;
  }

  @Override
  public List<Location> aliases() {
    return List.of(this);
  }

  @Override
  public @Nullable Status status() {
    return list(name).get(name);
  }

  @Override
  public SortedMap<String, Status> list(String prefix) {
    SortedMap<String, Status> found = new TreeMap<>();
    files
        .subMap(prefix, prefix + Character.MAX_VALUE)
        .forEach(
            (file, bytes) -> found.put(file, new Status(Kind.FILE, bytes.length, Instant.EPOCH)));
    return found;
  }

  @Override
  public SeekableByteChannel open() throws IOException {
    byte[] bytes = files.get(name);
    if (bytes == null) {
      throw new NoSuchFileException(name);
    }
    return new ReadOnlyChannel(bytes.length) {
      @Override
      public int read(ByteBuffer into) {
        int count = (int) Math.min(into.remaining(), size() - position());
        if (position() >= size()) {
          return -1;
        }
        into.put(bytes, (int) position(), count);
        position(position() + count);
        return count;
      }

      @Override
      public void expect(long start, long end) {}

      @Override
      public boolean isOpen() {
        return true;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Audience audience() {
    return Audience.EVERYONE;
  }

  @Override
  public void restrictTo(Audience audience) {}

  @Override
  public void checkWritable() {}

  @Override
  public boolean create(Audience audience, byte[] bytes) {
    return files.putIfAbsent(name, bytes) == null;
  }

  @Override
  public void draft(Location draft, Audience audience, boolean durable, Contents contents) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void publish(Location draft) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void discard() {
    delete();
  }

  @Override
  public void delete() {
    files.remove(name);
  }

  @Override
  public void flush() {}

  @Override
  public String toString() {
    return "/memory/" + name;
  }
}

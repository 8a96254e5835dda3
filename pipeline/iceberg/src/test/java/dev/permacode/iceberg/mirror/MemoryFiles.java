package dev.permacode.iceberg.mirror;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** Files in memory, which remember the order in which they were made. */
final class MemoryFiles implements FileIO {
  private static final long serialVersionUID = 1L;

  private record Stored(InMemoryOutputFile file, long serial) {}

  private final Map<String, Stored> files = new ConcurrentHashMap<>();
  private final AtomicLong serials = new AtomicLong();

  private Stored find(String path) {
    Stored stored = files.get(path);
    if (stored == null) {
      throw new NotFoundException("%s has gone", path);
    }
    return stored;
  }

  /** Names are random, so a seed repeats only if files are taken in this order. */
  long serialOf(String path) {
    return find(path).serial;
  }

  Set<String> paths() {
    return Set.copyOf(files.keySet());
  }

  @Override
  public InputFile newInputFile(String path) {
    return find(path).file.toInputFile();
  }

  @Override
  public OutputFile newOutputFile(String path) {
    Stored stored = new Stored(new InMemoryOutputFile(path), serials.incrementAndGet());
    if (files.putIfAbsent(path, stored) != null) {
      throw new AssertionError("A path is used twice: " + path);
    }
    return stored.file;
  }

  @Override
  public void deleteFile(String path) {
    files.remove(path);
  }

  @Override
  public Map<String, String> properties() {
    return Map.of();
  }
}

package dev.permacode.iceberg.mirror;

import dev.permacode.iceberg.io.LocationFileIO;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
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

  /** While it is set, the product's own reader is given this manifest without its last byte. */
  volatile String cutManifest = "";

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    if (!manifest.path().equals(cutManifest)) {
      return FileIO.super.newInputFile(manifest);
    }
    try (InputStream whole = newInputFile(manifest.path()).newStream()) {
      Path cut = Files.createTempFile("cut-", ".avro");
      try {
        Files.write(cut, whole.readNBytes((int) manifest.length() - 1));
        InvocationHandler moved =
            (_, method, words) ->
                method.getName().equals("path") ? cut.toString() : method.invoke(manifest, words);
        Object entry =
            Proxy.newProxyInstance(
                ManifestFile.class.getClassLoader(), new Class<?>[] {ManifestFile.class}, moved);
        try (InputStream in =
            new LocationFileIO(Map.of()).newInputFile((ManifestFile) entry).newStream()) {
          return new InMemoryInputFile(manifest.path(), in.readAllBytes());
        }
      } finally {
        Files.delete(cut);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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

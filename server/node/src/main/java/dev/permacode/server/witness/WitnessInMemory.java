package dev.permacode.server.witness;

import dev.permacode.store.SwapFile;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The files of a default witness, for nodes that don't outlast their process. */
public final class WitnessInMemory implements WitnessStore {
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();
  private final Map<String, WitnessInMemory> folders = new ConcurrentHashMap<>();

  public Witness open() {
    return Witness.byDefault(this, () -> false);
  }

  public void empty() {
    files.clear();
    folders.values().forEach(WitnessInMemory::empty);
  }

  @Override
  public Set<String> names() {
    return Set.copyOf(files.keySet());
  }

  @Override
  public Optional<byte[]> read(String name) {
    return Optional.ofNullable(files.get(name));
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    return files.putIfAbsent(name, bytes) == null;
  }

  @Override
  public Optional<SwapFile.Revision> readRevision(String name) {
    return read(name).map(bytes -> new SwapFile.Revision(bytes, Arrays.toString(bytes)));
  }

  @Override
  public synchronized Optional<String> swap(String name, Optional<String> tag, byte[] bytes) {
    if (!tag.equals(read(name).map(Arrays::toString))) {
      return Optional.empty();
    }
    files.put(name, bytes);
    return Optional.of(Arrays.toString(bytes));
  }

  @Override
  public void delete(String name) {
    files.remove(name);
  }

  @Override
  public WitnessStore inside(String folder) {
    return folders.computeIfAbsent(folder, _ -> new WitnessInMemory());
  }

  @Override
  public String toString() {
    return "in memory";
  }
}

package dev.permacode.cli.local;

import dev.permacode.server.witness.LocationStore;
import dev.permacode.server.witness.WitnessStore;
import dev.permacode.store.LocalFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/**
 * The files of a {@link LoopbackWitness}. Seeds may be replaced or given in another order, so a
 * cluster's entries are also read from the folder of any other seed that has some.
 */
final class SeedFolders implements WitnessStore {
  private final Path parent;
  private final WitnessStore own;
  private final Map<Path, WitnessStore> all = new ConcurrentSkipListMap<>();

  SeedFolders(Path folder) {
    this.parent = Objects.requireNonNull(folder.getParent());
    this.own = storeIn(folder);
    all.put(folder, own);
  }

  private static WitnessStore storeIn(Path folder) {
    return new LocationStore(new LocalFile(folder));
  }

  @Override
  public void lookFor(String prefix) {
    storeIn(parent).names().stream()
        .map(parent::resolve)
        .filter(Files::isDirectory)
        .filter(folder -> storeIn(folder).names().stream().anyMatch(it -> it.startsWith(prefix)))
        .forEach(folder -> all.putIfAbsent(folder, storeIn(folder)));
  }

  @Override
  public Set<String> names() {
    return all.values().stream().flatMap(it -> it.names().stream()).collect(Collectors.toSet());
  }

  @Override
  public Optional<byte[]> read(String name) {
    return all.values().stream().flatMap(it -> it.read(name).stream()).findFirst();
  }

  @Override
  public void create(String name, byte[] bytes) {
    own.create(name, bytes);
  }

  @Override
  public void delete(String name) {
    all.values().forEach(it -> it.delete(name));
  }

  @Override
  public String toString() {
    return own.toString();
  }
}

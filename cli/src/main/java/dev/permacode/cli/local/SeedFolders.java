package dev.permacode.cli.local;

import dev.permacode.server.witness.LocationStore;
import dev.permacode.server.witness.WitnessStore;
import dev.permacode.store.LocalFile;
import dev.permacode.store.SwapFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The files of a {@link LoopbackWitness}. Seeds may be replaced or given in another order, so a
 * cluster's entries are also read from the folder of any other seed that has some.
 */
final class SeedFolders implements WitnessStore {
  private final Path parent;
  private final WitnessStore own;
  private final Map<Path, WitnessStore> all;

  /** Leads from a seed's folder to this store's part of it. */
  private final UnaryOperator<WitnessStore> part;

  SeedFolders(Path folder) {
    this(
        Objects.requireNonNull(folder.getParent()),
        storeIn(folder),
        new ConcurrentSkipListMap<>(),
        it -> it);
    all.put(folder, own);
  }

  private SeedFolders(
      Path parent,
      WitnessStore own,
      Map<Path, WitnessStore> all,
      UnaryOperator<WitnessStore> part) {
    this.parent = parent;
    this.own = own;
    this.all = all;
    this.part = part;
  }

  @Override
  public WitnessStore inside(String folder) {
    return new SeedFolders(parent, own.inside(folder), all, it -> part.apply(it).inside(folder));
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
    return all.values().stream()
        .map(part)
        .flatMap(it -> it.names().stream())
        .collect(Collectors.toSet());
  }

  @Override
  public Optional<byte[]> read(String name) {
    return all.values().stream().map(part).flatMap(it -> it.read(name).stream()).findFirst();
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    return own.create(name, bytes);
  }

  @Override
  public void delete(String name) {
    all.values().stream().map(part).forEach(it -> it.delete(name));
  }

  @Override
  public Optional<SwapFile.Revision> readRevision(String name) {
    return holderOf(name).readRevision(name);
  }

  @Override
  public Optional<String> swap(String name, Optional<String> tag, byte[] bytes) {
    return holderOf(name).swap(name, tag, bytes);
  }

  /** A record stays in the folder in which it was made. */
  private WitnessStore holderOf(String name) {
    return all.values().stream()
        .map(part)
        .filter(it -> it.names().contains(name))
        .findFirst()
        .orElse(own);
  }

  @Override
  public String toString() {
    return own.toString();
  }
}

package dev.permacode.server.witness;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.SwapFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** A witness's files in a folder, or under a bucket's prefix. */
public final class LocationStore implements WitnessStore {
  private final Location folder;
  private final BooleanSupplier isUnmounted;
  private final Optional<Location> outer;

  public LocationStore(Location folder) {
    this(folder, () -> false);
  }

  public LocationStore(Location folder, BooleanSupplier isUnmounted) {
    this(folder, isUnmounted, Optional.empty());
  }

  private LocationStore(Location folder, BooleanSupplier isUnmounted, Optional<Location> outer) {
    this.outer = outer;
    this.folder = folder;
    this.isUnmounted = isUnmounted;
  }

  @Override
  public Set<String> names() {
    try {
      return folder.names();
    } catch (IOException e) {
      throw failure("list", e);
    }
  }

  @Override
  public boolean exists() {
    try {
      // A bucket's prefix needs no making, and each note of a lease would pay for the requests.
      return !(folder instanceof LocalFile) || (folder.isFolder() && !isUnmounted.getAsBoolean());
    } catch (IOException e) {
      throw failure("list", e);
    }
  }

  @Override
  public Optional<byte[]> read(String name) {
    try (InputStream in = Channels.newInputStream(folder.resolve(name).open())) {
      return Optional.of(in.readAllBytes());
    } catch (NoSuchFileException gone) {
      return Optional.empty();
    } catch (IOException e) {
      throw failure("read", e);
    }
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    try {
      if (outer.isPresent()) {
        folder.makeLikeParent(Audience.EVERYONE);
        outer.get().flush();
      }
      boolean isNew = folder.resolve(name).create(Audience.EVERYONE, bytes);
      folder.flush();
      return isNew;
    } catch (IOException e) {
      throw failure("write to", e);
    }
  }

  @Override
  public void delete(String name) {
    try {
      folder.resolve(name).purge();
    } catch (IOException e) {
      throw failure("delete from", e);
    }
  }

  @Override
  public Optional<SwapFile.Revision> readRevision(String name) {
    try {
      return folder.resolve(name).asSwapFile().read();
    } catch (IOException e) {
      throw failure("read", e);
    }
  }

  @Override
  public Optional<String> swap(String name, Optional<String> tag, byte[] bytes) {
    try {
      return folder.resolve(name).asSwapFile().swap(tag, bytes);
    } catch (IOException e) {
      throw failure("write to", e);
    }
  }

  @Override
  public boolean swapsIntoAGap(String name) {
    try {
      return folder.resolve(name).asSwapFile().swapsIntoAGap();
    } catch (IOException e) {
      throw failure("write to", e);
    }
  }

  @Override
  public WitnessStore inside(String name) {
    return new LocationStore(folder.resolve(name), isUnmounted, Optional.of(folder));
  }

  private PermacodeException failure(String verb, IOException cause) {
    return new PermacodeException(
        PermacodeException.Kind.UNAVAILABLE,
        "Can't %s the witness %s: %s.".formatted(verb, folder, FileErrors.reason(cause)),
        cause);
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}

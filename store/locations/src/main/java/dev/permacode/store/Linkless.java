package dev.permacode.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A real path that has been judged. Nothing is read, listed or changed through a link that has
 * taken the place of any part of it since. Questions about a file's status do follow links.
 */
public final class Linkless implements Location {
  private final LocalFile real;

  private Linkless(LocalFile real) {
    this.real = real;
  }

  /** Other stores have no links. */
  public static Location of(Location real) {
    return real instanceof LocalFile file ? new Linkless(file) : real;
  }

  private interface Use<T> {
    T of(LocalFile held) throws IOException;
  }

  private interface Change {
    void to(LocalFile held) throws IOException;
  }

  private static Use<Boolean> doing(Change change) {
    return held -> {
      change.to(held);
      return true;
    };
  }

  private <T> T asFolder(@Nullable Audience toMakeFor, Use<T> use) throws IOException {
    try (HeldFolder folder = HeldFolder.of(real.path(), toMakeFor)) {
      return folder.run(held -> use.of(new LocalFile(held)));
    }
  }

  private <T> T asEntry(@Nullable Audience toMakeFor, Use<T> use) throws IOException {
    return Objects.requireNonNullElse(parent(), this)
        .asFolder(toMakeFor, folder -> use.of(new LocalFile(folder.path().resolve(name()))));
  }

  @Override
  public String name() {
    return real.name();
  }

  @Override
  public @Nullable Linkless parent() {
    return real.parent() instanceof LocalFile above ? new Linkless(above) : null;
  }

  @Override
  public Location resolve(String below) {
    return of(real.resolve(below));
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
  public @Nullable Status status() throws IOException {
    return real.status();
  }

  @Override
  public SortedMap<String, Status> list(String prefix) throws IOException {
    try {
      return asFolder(null, held -> held.list(prefix));
    } catch (NoSuchFileException absent) {
      return new TreeMap<>();
    }
  }

  @Override
  public Set<String> names() throws IOException {
    try {
      return asFolder(null, LocalFile::names);
    } catch (NoSuchFileException absent) {
      return new TreeSet<>();
    }
  }

  @Override
  public SeekableByteChannel open() throws IOException {
    try {
      return asEntry(null, held -> FileChannel.open(held.path(), LinkOption.NOFOLLOW_LINKS));
    } catch (IOException failure) {
      throw Files.notExists(real.path()) ? new NoSuchFileException(toString()) : failure;
    }
  }

  @Override
  public Audience audience() throws IOException {
    return real.audience();
  }

  @Override
  public void restrictTo(Audience audience) throws IOException {
    asFolder(null, doing(held -> held.restrictTo(audience)));
  }

  @Override
  public void checkWritable() throws IOException {
    real.checkWritable();
  }

  @Override
  public boolean isSafeToShare() throws IOException {
    return asFolder(null, LocalFile::isSafeToShare);
  }

  @Override
  public void makeLikeParent(Audience audience) throws IOException {
    if (!real.isFolder()) {
      asEntry(
          audience,
          entry -> {
            Path above = Objects.requireNonNull(Files.createDirectories(entry.path()).getParent());
            return asFolder(null, doing(made -> LocalPermissions.copy(above, made.path())));
          });
    }
  }

  @Override
  public boolean create(Audience audience, byte[] bytes) throws IOException {
    return asEntry(audience, held -> held.create(audience, bytes));
  }

  @Override
  public void draft(Location draft, Audience audience, boolean durable, Contents contents)
      throws IOException {
    ((Linkless) draft)
        .asEntry(audience, doing(held -> held.draft(held, audience, durable, contents)));
  }

  @Override
  public void publish(Location draft) throws IOException {
    try {
      ((Linkless) draft).asEntry(null, from -> asEntry(null, doing(to -> to.publish(from))));
    } catch (NoSuchFileException usedUp) {
      // It went with its folder.
    }
  }

  @Override
  public void discard() throws IOException {
    delete();
  }

  @Override
  public void delete() throws IOException {
    try {
      asEntry(null, doing(LocalFile::delete));
    } catch (NoSuchFileException gone) {
      // It went with its folder.
    }
  }

  @Override
  public void flush() throws IOException {
    real.flush();
  }

  @Override
  public String toString() {
    return real.toString();
  }
}

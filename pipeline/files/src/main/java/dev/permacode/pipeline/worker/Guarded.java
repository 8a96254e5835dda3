package dev.permacode.pipeline.worker;

import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A location that can be read or changed only under a worker's roots. The folders above a root can
 * be listed, since readers look there for tables and unfinished outputs.
 */
record Guarded(Location inner, Roots.Guard guard) implements Location {
  private Location guarded(Location other) {
    return new Guarded(other, guard);
  }

  private Location toRead() throws IOException {
    guard.check(inner, false);
    return inner;
  }

  private Location toWrite() throws IOException {
    guard.check(inner, true);
    return inner;
  }

  private Location toList() throws IOException {
    return guard.isAboveARoot(inner) || (inner instanceof LocalFile && inner.status() == null)
        ? inner
        : toRead();
  }

  @Override
  public String name() {
    return inner.name();
  }

  @Override
  public @Nullable Location parent() {
    Location parent = inner.parent();
    return parent == null ? null : guarded(parent);
  }

  @Override
  public Location resolve(String below) {
    return guarded(inner.resolve(below));
  }

  @Override
  public Location real() throws IOException {
    return guarded(inner.real());
  }

  @Override
  public List<Location> aliases() throws IOException {
    return inner.aliases().stream().map(this::guarded).toList();
  }

  @Override
  public boolean admits(String name) {
    return inner.admits(name);
  }

  @Override
  public List<Location> matches() throws IOException {
    return toList().matches().stream().map(this::guarded).toList();
  }

  @Override
  public @Nullable Status status() throws IOException {
    return inner.status();
  }

  @Override
  public boolean isFolder() throws IOException {
    return inner.isFolder();
  }

  @Override
  public SortedMap<String, Status> list(String prefix) throws IOException {
    return toList().list(prefix);
  }

  @Override
  public Map<String, Status> statuses(Set<String> names) throws IOException {
    return inner.statuses(names);
  }

  @Override
  public Set<String> mayHave(Set<String> names) throws IOException {
    return inner.mayHave(names);
  }

  @Override
  public boolean mayBeAnEmptyFolder() throws IOException {
    return inner.mayBeAnEmptyFolder();
  }

  @Override
  public int requestsAtOnce() {
    return inner.requestsAtOnce();
  }

  @Override
  public Set<String> names() throws IOException {
    return toList().names();
  }

  @Override
  public SeekableByteChannel open() throws IOException {
    return toRead().open();
  }

  @Override
  public SeekableByteChannel open(Status seen) throws IOException {
    return toRead().open(seen);
  }

  @Override
  public boolean changedUnderReaders(Status seen) throws IOException {
    return inner.changedUnderReaders(seen);
  }

  @Override
  public Audience audience() throws IOException {
    return inner.audience();
  }

  @Override
  public void restrictTo(Audience audience) throws IOException {
    toWrite().restrictTo(audience);
  }

  @Override
  public void checkWritable() throws IOException {
    inner.checkWritable();
  }

  @Override
  public boolean isSafeToShare() throws IOException {
    return toWrite().isSafeToShare();
  }

  @Override
  public void makeLikeParent(Audience audience) throws IOException {
    toWrite().makeLikeParent(audience);
  }

  @Override
  public boolean create(Audience audience, byte[] bytes) throws IOException {
    return toWrite().create(audience, bytes);
  }

  /** A draft changes nothing, so it is judged as a read is. */
  @Override
  public void draft(Location draft, Audience audience, boolean durable, Contents contents)
      throws IOException {
    toRead().draft(((Guarded) draft).toRead(), audience, durable, contents);
  }

  @Override
  public void publish(Location draft) throws IOException {
    toWrite().publish(((Guarded) draft).toWrite());
  }

  @Override
  public void discard() throws IOException {
    toWrite().discard();
  }

  @Override
  public void delete() throws IOException {
    toWrite().delete();
  }

  @Override
  public void flush() throws IOException {
    inner.flush();
  }

  @Override
  public String toString() {
    return inner.toString();
  }
}

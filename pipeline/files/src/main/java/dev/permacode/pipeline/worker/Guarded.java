package dev.permacode.pipeline.worker;

import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A location that is read and changed only as its job's {@link Guard} allows. */
record Guarded(Location inner, Guard guard) implements Location {
  private Location guarded(Location other) {
    return new Guarded(other, guard);
  }

  private Audience callers(Audience audience) {
    return audience.under(guard.callersUmask);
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
  public @Nullable Status status() throws IOException {
    return inner.status();
  }

  @Override
  public boolean isFolder() throws IOException {
    return inner.isFolder();
  }

  @Override
  public SortedMap<String, Status> list(String prefix) throws IOException {
    return guard.toList(inner).list(prefix);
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
    return guard.toList(inner).names();
  }

  @Override
  public SeekableByteChannel open() throws IOException {
    return guard.toRead(inner).open();
  }

  @Override
  public SeekableByteChannel open(Status seen) throws IOException {
    return guard.toRead(inner).open(seen);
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
    guard.toUse(inner, true).restrictTo(callers(audience));
  }

  @Override
  public void checkWritable() throws IOException {
    inner.checkWritable();
  }

  @Override
  public boolean isSafeToShare() throws IOException {
    return guard.toUse(inner, true).isSafeToShare();
  }

  @Override
  public void makeLikeParent(Audience audience) throws IOException {
    guard.toUse(inner, true).makeLikeParent(callers(audience));
  }

  @Override
  public boolean create(Audience audience, byte[] bytes) throws IOException {
    return guard.toChange(inner).create(callers(audience), bytes);
  }

  /** A draft changes nothing, so it is judged as a read is. */
  @Override
  public void draft(Location draft, Audience audience, boolean durable, Contents contents)
      throws IOException {
    guard
        .toUse(inner, false)
        .draft(guard.toUse(((Guarded) draft).inner, false), callers(audience), durable, contents);
  }

  @Override
  public void publish(Location draft) throws IOException {
    guard.toChange(inner).publish(guard.toChange(((Guarded) draft).inner));
  }

  @Override
  public boolean publishesByRenaming() {
    return inner.publishesByRenaming();
  }

  @Override
  public void discard() throws IOException {
    guard.toChange(inner).discard();
  }

  @Override
  public void delete() throws IOException {
    guard.toChange(inner).delete();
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

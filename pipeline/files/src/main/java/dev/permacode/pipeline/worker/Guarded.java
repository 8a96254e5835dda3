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

/** A location that is read and changed only as its job's {@link Guard} allows. */
record Guarded(Location inner, Guard guard) implements Location {
  private Location guarded(Location other) {
    return new Guarded(other, guard);
  }

  private FileWaits waits() {
    return guard.waitsFor(inner);
  }

  /** A store's channel stays as it is, since readers tell it which ranges to fetch. */
  private SeekableByteChannel watched(SeekableByteChannel channel) {
    return inner instanceof LocalFile ? waits().over(channel) : channel;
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
    return waits().get(() -> guarded(inner.real()));
  }

  @Override
  public List<Location> aliases() throws IOException {
    return waits().get(() -> inner.aliases().stream().map(this::guarded).toList());
  }

  @Override
  public @Nullable Status status() throws IOException {
    return waits().<@Nullable Status>get(inner::status);
  }

  @Override
  public boolean isFolder() throws IOException {
    return waits().get(inner::isFolder);
  }

  @Override
  public SortedMap<String, Status> list(String prefix) throws IOException {
    return waits().get(() -> guard.toList(inner).list(prefix));
  }

  @Override
  public Map<String, Status> statuses(Set<String> names) throws IOException {
    return waits().get(() -> inner.statuses(names));
  }

  @Override
  public Set<String> mayHave(Set<String> names) throws IOException {
    return waits().get(() -> inner.mayHave(names));
  }

  @Override
  public boolean mayBeAnEmptyFolder() throws IOException {
    return waits().get(inner::mayBeAnEmptyFolder);
  }

  @Override
  public int requestsAtOnce() {
    return inner.requestsAtOnce();
  }

  @Override
  public Set<String> names() throws IOException {
    return waits().get(() -> guard.toList(inner).names());
  }

  @Override
  public SeekableByteChannel open() throws IOException {
    return watched(waits().get(() -> guard.toRead(inner).open()));
  }

  @Override
  public SeekableByteChannel open(Status seen) throws IOException {
    return watched(waits().get(() -> guard.toRead(inner).open(seen)));
  }

  @Override
  public boolean changedUnderReaders(Status seen) throws IOException {
    return waits().get(() -> inner.changedUnderReaders(seen));
  }

  @Override
  public Audience audience() throws IOException {
    return waits().get(inner::audience);
  }

  @Override
  public void restrictTo(Audience audience) throws IOException {
    waits().run(() -> guard.toUse(inner, true).restrictTo(callers(audience)));
  }

  @Override
  public void checkWritable() throws IOException {
    waits().run(inner::checkWritable);
  }

  @Override
  public boolean isSafeToShare() throws IOException {
    return waits().get(() -> guard.toUse(inner, true).isSafeToShare());
  }

  @Override
  public void makeLikeParent(Audience audience) throws IOException {
    waits().run(() -> guard.toUse(inner, true).makeLikeParent(callers(audience)));
  }

  @Override
  public boolean create(Audience audience, byte[] bytes) throws IOException {
    return waits().get(() -> guard.toChange(inner).create(callers(audience), bytes));
  }

  /** A draft changes nothing, so it is judged as a read is. */
  @Override
  public void draft(Location draft, Audience audience, boolean durable, Contents contents)
      throws IOException {
    waits()
        .run(
            () ->
                guard
                    .toUse(inner, false)
                    .draft(
                        guard.toUse(((Guarded) draft).inner, false),
                        callers(audience),
                        durable,
                        waits().over(contents)));
  }

  @Override
  public void publish(Location draft) throws IOException {
    waits().run(() -> guard.toChange(inner).publish(guard.toChange(((Guarded) draft).inner)));
  }

  @Override
  public boolean publishesByRenaming() {
    return inner.publishesByRenaming();
  }

  @Override
  public void discard() throws IOException {
    waits().run(() -> guard.toChange(inner).discard());
  }

  @Override
  public void delete() throws IOException {
    waits().run(() -> guard.toChange(inner).delete());
  }

  @Override
  public void flush() throws IOException {
    waits().run(inner::flush);
  }

  @Override
  public String toString() {
    return inner.toString();
  }
}

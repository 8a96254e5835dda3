package dev.permacode.pipeline.folders.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import dev.permacode.store.Location.Status;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;

/** Objects under keys, as in S3: no folders, renames or locks, and uploads that nobody can see. */
final class ObjectStore {
  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  final Map<String, byte[]> uploads = new ConcurrentHashMap<>();

  /** What an object's text becomes, given its key, once it has been read back. */
  BinaryOperator<String> garbling;

  /** False for a mount, which can't tell whether another machine has taken a name. */
  boolean isSafeToShare = true;

  /**
   * As AWS may: of two uploads to a key, it keeps the one that began later, whichever ends last.
   */
  boolean keepsUploadThatBeganLast;

  private final Map<String, Thread> unread = new ConcurrentHashMap<>();

  /** Tells apart two writes of the same bytes, as a time of change does. */
  private final Map<byte[], Integer> serials = Collections.synchronizedMap(new IdentityHashMap<>());

  private int serialOf(byte[] bytes) {
    return serials.computeIfAbsent(bytes, _ -> written.incrementAndGet());
  }

  private final AtomicInteger written = new AtomicInteger();

  Location at(String key) {
    return new Key(this, key);
  }

  private record Key(ObjectStore store, String key) implements Location {
    @Override
    public String name() {
      return key.substring(key.lastIndexOf('/') + 1);
    }

    @Override
    public Location parent() {
      return key.isEmpty() ? null : at(key.substring(0, key.lastIndexOf('/')));
    }

    @Override
    public Location resolve(String below) {
      return at(key + "/" + below);
    }

    private Location at(String spelling) {
      return new Key(store, spelling);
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
    public Status status() throws IOException {
      return statusNow();
    }

    private Status statusNow() {
      byte[] bytes = store.objects.get(key);
      if (bytes != null) {
        return new Status(Kind.FILE, bytes.length, Instant.ofEpochSecond(store.serialOf(bytes)));
      }
      return keysFrom("").isEmpty() ? null : new Status(Kind.FOLDER, 0, Instant.EPOCH);
    }

    private Set<String> keysFrom(String prefix) {
      String first = key + "/" + prefix;
      return store.objects.subMap(first, first + Character.MAX_VALUE).keySet();
    }

    @Override
    public SortedMap<String, Status> list(String prefix) throws IOException {
      SortedMap<String, Status> entries = new TreeMap<>();
      for (String found : keysFrom(prefix)) {
        String name = found.substring(key.length() + 1).replaceAll("/.*", "");
        entries.put(name, ((Key) resolve(name)).statusNow());
      }
      return entries;
    }

    @Override
    public SeekableByteChannel open() throws IOException {
      byte[] bytes = store.objects.get(key);
      if (bytes == null) {
        throw new NoSuchFileException(key);
      }
      if (store.garbling != null && !store.unread.remove(key, Thread.currentThread())) {
        bytes = store.garbling.apply(key, new String(bytes, UTF_8)).getBytes(UTF_8);
      }
      return new SeekableInMemoryByteChannel(bytes);
    }

    @Override
    public Audience audience() {
      return Audience.EVERYONE;
    }

    @Override
    public void restrictTo(Audience audience) {}

    @Override
    public void checkWritable() {}

    @Override
    public boolean isSafeToShare() {
      return store.isSafeToShare;
    }

    @Override
    public boolean create(Audience audience, byte[] bytes) throws IOException {
      store.unread.putIfAbsent(key, Thread.currentThread());
      return store.objects.putIfAbsent(key, bytes) == null;
    }

    @Override
    public void draft(Location draft, Audience audience, boolean durable, Contents contents)
        throws IOException {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      contents.writeTo(out);
      byte[] bytes = out.toByteArray();
      if (store.keepsUploadThatBeganLast) {
        var _ = store.serialOf(bytes);
      }
      store.uploads.put(draft.toString(), bytes);
      var _ = draft.create(audience, new byte[0]);
    }

    @Override
    public void publish(Location draft) throws IOException {
      // As in S3, an upload becomes its object in one step.
      store.uploads.computeIfPresent(
          draft.toString(),
          (_, bytes) -> {
            store.objects.merge(
                key,
                bytes,
                (old, _) ->
                    store.keepsUploadThatBeganLast && store.serialOf(old) > store.serialOf(bytes)
                        ? old
                        : bytes);
            return null;
          });
      draft.delete();
    }

    @Override
    public void discard() throws IOException {
      delete();
    }

    @Override
    public void delete() throws IOException {
      // An upload can't be completed without its ticket.
      store.uploads.remove(key);
      store.objects.remove(key);
    }

    @Override
    public int requestsAtOnce() {
      return 8;
    }

    @Override
    public void flush() {}

    /** The store's own differs in each process, and so would the order of a seed's requests. */
    @Override
    public int hashCode() {
      return key.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key that && store.equals(that.store) && key.equals(that.key);
    }

    @Override
    public String toString() {
      return key;
    }
  }
}

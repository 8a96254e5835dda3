package dev.permacode.pipeline.output;

import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.FileAlreadyExistsException;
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
import org.apache.commons.compress.utils.SeekableInMemoryByteChannel;

/** Objects under keys, as in S3: no folders, renames or locks, and uploads that nobody can see. */
final class ObjectStore {
  /** What a client does just before each of its requests. */
  @FunctionalInterface
  interface Hook {
    void beforeRequest() throws IOException;
  }

  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  final Map<String, byte[]> uploads = new ConcurrentHashMap<>();

  /** Tells apart two writes of the same bytes, as a time of change does. */
  private final Map<byte[], Integer> serials = Collections.synchronizedMap(new IdentityHashMap<>());

  private int serialOf(byte[] bytes) {
    return serials.computeIfAbsent(bytes, _ -> written.incrementAndGet());
  }

  private final AtomicInteger written = new AtomicInteger();

  Location at(String key, Hook hook) {
    return new Key(this, key, hook);
  }

  private record Key(ObjectStore store, String key, Hook hook) implements Location {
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
      return new Key(store, spelling, hook);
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
      hook.beforeRequest();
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
      hook.beforeRequest();
      SortedMap<String, Status> entries = new TreeMap<>();
      for (String found : keysFrom(prefix)) {
        String name = found.substring(key.length() + 1).replaceAll("/.*", "");
        entries.put(name, ((Key) resolve(name)).statusNow());
      }
      return entries;
    }

    @Override
    public SeekableByteChannel open() throws IOException {
      hook.beforeRequest();
      byte[] bytes = store.objects.get(key);
      if (bytes == null) {
        throw new NoSuchFileException(key);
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
    public boolean isSafeToShare(String tag) {
      return true;
    }

    @Override
    public void checkWritable() {}

    @Override
    public Draft draft(String tag, Audience audience, boolean durable, Contents contents)
        throws IOException {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      contents.writeTo(out);
      hook.beforeRequest();
      store.uploads.put(tag, out.toByteArray());
      return mayReplace -> {
        hook.beforeRequest();
        byte[] bytes = store.uploads.remove(tag);
        if (bytes == null) {
          throw new NoSuchFileException(tag);
        } else if (!mayReplace && store.objects.containsKey(key)) {
          throw new FileAlreadyExistsException(key);
        }
        store.objects.put(key, bytes);
      };
    }

    @Override
    public boolean create(Audience audience, byte[] bytes) throws IOException {
      hook.beforeRequest();
      return store.objects.putIfAbsent(key, bytes) == null;
    }

    @Override
    public void draft(Location draft, Audience audience, boolean durable, Contents contents)
        throws IOException {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      contents.writeTo(out);
      store.uploads.put(draft.toString(), out.toByteArray());
      var _ = draft.create(audience, new byte[0]);
    }

    @Override
    public void publish(Location draft) throws IOException {
      hook.beforeRequest();
      byte[] bytes = store.uploads.remove(draft.toString());
      if (bytes != null) {
        store.objects.put(key, bytes);
      }
      draft.delete();
    }

    @Override
    public void discard() throws IOException {
      hook.beforeRequest();
      store.uploads.remove(key);
      delete();
    }

    @Override
    public void discardDraft(String tag) throws IOException {
      hook.beforeRequest();
      store.uploads.remove(tag);
    }

    @Override
    public void delete() throws IOException {
      hook.beforeRequest();
      store.objects.remove(key);
    }

    @Override
    public void delete(Status expected) throws IOException {
      hook.beforeRequest();
      if (expected.equals(statusNow())) {
        store.objects.remove(key);
      }
    }

    @Override
    public void flush() {}

    @Override
    public String toString() {
      return key;
    }
  }
}

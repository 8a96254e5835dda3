package dev.permacode.store.s3;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.Location.Status;
import dev.permacode.store.SwapFile;
import java.io.IOException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A key in a bucket. It is a file if an object has that key, and a folder if any key starts with it
 * and a slash. The bucket's policy alone says who may read it.
 */
final class S3Location implements Location {
  /** What a key may have between its slashes, and a path may not. */
  private static final Set<String> NO_NAMES = Set.of("", ".", "..");

  /** About so many entries of a listing take as long as asking for one. */
  private static final int LISTED_FOR_A_REQUEST = 100;

  final Bucket bucket;

  /** With no slash at either end, and empty for the bucket itself. */
  final String key;

  S3Location(Bucket bucket, String key) {
    this.bucket = bucket;
    this.key = key;
  }

  @Override
  public String name() {
    return key.substring(key.lastIndexOf('/') + 1);
  }

  @Override
  public @Nullable S3Location parent() {
    return key.isEmpty() ? null : resolve("..");
  }

  @Override
  public S3Location resolve(String below) {
    Deque<String> names = new ArrayDeque<>();
    for (String name : (key + "/" + below).split("/", -1)) {
      if (name.equals("..")) {
        names.pollLast();
      } else if (!NO_NAMES.contains(name)) {
        names.add(name);
      }
    }
    return new S3Location(bucket, String.join("/", names));
  }

  @Override
  public Location real() {
    return this;
  }

  @Override
  public List<Location> aliases() {
    return List.of(real());
  }

  /** What the keys in this folder start with. */
  private String inside() {
    return key.isEmpty() ? "" : key + "/";
  }

  @Override
  public @Nullable Status status() throws IOException {
    if (key.isEmpty()) {
      return Bucket.FOLDER;
    }
    try (Transfer<Boolean> hasKeysBelow = Transfer.start(() -> bucket.first(inside()) != null)) {
      return statusGiven(hasKeysBelow);
    }
  }

  private @Nullable Status statusGiven(Transfer<Boolean> hasKeysBelow) throws IOException {
    Status file;
    try {
      file = object();
    } catch (AccessDeniedException e) {
      // A policy may allow only what is below it.
      if (!hasKeysBelow.await()) {
        throw e;
      }
      return Bucket.FOLDER;
    }
    try {
      return hasKeysBelow.await() ? alsoFolder(file) : file;
    } catch (AccessDeniedException mayNotList) {
      if (file == null) {
        throw mayNotList;
      }
      return file;
    }
  }

  /** One request, if it is none. */
  @Override
  public boolean isFolder() throws IOException {
    try {
      if (!key.isEmpty() && bucket.first(inside()) == null) {
        return false;
      }
    } catch (AccessDeniedException mayNotList) {
      // Its status tells whether that matters.
    }
    return Location.super.isFolder();
  }

  @Override
  public Set<String> mayHave(Set<String> names) throws IOException {
    int enough = Math.clamp((long) names.size() * LISTED_FOR_A_REQUEST, 1, Integer.MAX_VALUE);
    try {
      List<Map.Entry<String, Status>> listed = bucket.list(inside(), enough);
      return listed.size() >= enough
          ? names
          : names.stream()
              .filter(
                  name -> listed.stream().anyMatch(it -> it.getKey().startsWith(inside() + name)))
              .collect(Collectors.toSet());
    } catch (AccessDeniedException mayNotList) {
      return names;
    }
  }

  @Override
  public boolean mayBeAnEmptyFolder() throws IOException {
    return bucket.first(inside()) == null && object() == null;
  }

  /** Of the object with this very key. */
  @Nullable Status object() throws IOException {
    try {
      return bucket.head(key);
    } catch (AccessDeniedException e) {
      requireAbsent(e);
      return null;
    }
  }

  /** To one who may list only some prefixes, S3 says "denied" of an absent key. */
  void requireAbsent(AccessDeniedException denial) throws IOException {
    var first = bucket.first(key);
    if (first != null && first.getKey().equals(key)) {
      throw denial;
    }
  }

  /** Some programs mark a folder with an empty object of its name. */
  private Status alsoFolder(@Nullable Status file) throws IOException {
    if (file != null && file.sizeBytes() > 0) {
      throw new FileSystemException(
          toString(), null, "it is both a file and a folder. Rename or remove one");
    }
    return Bucket.FOLDER;
  }

  @Override
  public SortedMap<String, Status> list(String prefix) throws IOException {
    return entriesOf(bucket.list(inside() + prefix));
  }

  /** One listing, unless the folder has far more entries than are wanted. */
  @Override
  public Map<String, Status> statuses(Set<String> names) throws IOException {
    if (names.isEmpty() || names.stream().anyMatch(name -> name.contains("/"))) {
      return Location.super.statuses(names);
    }
    int enough = Math.clamp((long) names.size() * LISTED_FOR_A_REQUEST, 1, Integer.MAX_VALUE);
    List<Map.Entry<String, Status>> listed = bucket.list(inside(), enough);
    if (listed.size() >= enough) {
      return Location.super.statuses(names);
    }
    listed.removeIf(entry -> !names.contains(nameIn(entry.getKey())));
    return entriesOf(listed);
  }

  private SortedMap<String, Status> entriesOf(List<Map.Entry<String, Status>> listed)
      throws IOException {
    SortedMap<String, Status> entries = new TreeMap<>();
    for (var entry : listed) {
      if (entry.getKey().equals(inside()) && entry.getValue().sizeBytes() == 0) {
        continue; // The folder's own marker.
      }
      String name = nameIn(entry.getKey());
      if (NO_NAMES.contains(name)) {
        throw new FileSystemException(
            bucket.urlOf(entry.getKey()),
            null,
            "a key with an empty name, . or .. in it can't be read. Rename or remove it");
      }
      Status status = entry.getValue();
      Status namesake = entries.get(name);
      if (namesake != null && namesake.kind() != status.kind()) {
        status = resolve(name).alsoFolder(status.kind() == Kind.FILE ? status : namesake);
      }
      entries.put(name, status);
    }
    return entries;
  }

  @Override
  public Set<String> names() throws IOException {
    Set<String> names = new TreeSet<>();
    bucket.list(inside()).forEach(entry -> names.add(nameIn(entry.getKey())));
    names.removeAll(NO_NAMES);
    return names;
  }

  private String nameIn(String listed) {
    String name = listed.substring(inside().length());
    return name.endsWith("/") ? name.substring(0, name.length() - 1) : name;
  }

  @Override
  public SeekableByteChannel open() throws IOException {
    Bucket.Slice first = null;
    try {
      first = bucket.getFirst(key, ObjectReader.EDGE_BYTES);
    } catch (AccessDeniedException e) {
      requireAbsent(e);
    }
    if (first == null) {
      throw new NoSuchFileException(toString());
    }
    return new ObjectReader(this, first);
  }

  @Override
  public SeekableByteChannel open(Status seen) {
    return new ObjectReader(this, seen);
  }

  /** Each read names its version, and fails if that has gone. */
  @Override
  public boolean changedUnderReaders(Status seen) {
    return false;
  }

  @Override
  public Audience audience() {
    return Audience.EVERYONE;
  }

  @Override
  public void restrictTo(Audience audience) {}

  /** Only a write can tell. */
  @Override
  public void checkWritable() {}

  @Override
  public boolean isSafeToShare() throws IOException {
    return bucket.decidesRaces(resolve(LocalFile.TEMPORARY + UUID.randomUUID()).key);
  }

  @Override
  public boolean create(Audience audience, byte[] bytes) throws IOException {
    return bucket.putIfAbsent(key, bytes);
  }

  @Override
  public void draft(Location draft, Audience audience, boolean durable, Contents contents)
      throws IOException {
    Upload.write(this, (S3Location) draft, contents);
  }

  @Override
  public void publish(Location draft) throws IOException {
    Ticket ticket = Ticket.read((S3Location) draft);
    if (ticket != null && !ticket.etags().isEmpty()) {
      bucket.completeUpload(key, ticket.upload(), ticket.etags());
      draft.delete();
    }
  }

  @Override
  public void discard() throws IOException {
    Ticket ticket = Ticket.read(this);
    if (ticket != null) {
      bucket.abortUpload(ticket.target(), ticket.upload());
    }
    delete();
  }

  @Override
  public void delete() throws IOException {
    bucket.delete(key);
  }

  @Override
  public void purge() throws IOException {
    bucket.purge(key);
  }

  @Override
  public SwapFile asSwapFile() {
    return new ObjectSwap(this);
  }

  /** Each may hold a few megabytes. */
  @Override
  public int requestsAtOnce() {
    return Math.clamp(Runtime.getRuntime().maxMemory() / (32 << 20), 4, 64);
  }

  /** A write that S3 has confirmed is durable. */
  @Override
  public void flush() {}

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof S3Location that
        && bucket.name.equals(that.bucket.name)
        && key.equals(that.key);
  }

  @Override
  public int hashCode() {
    return Objects.hash(bucket.name, key);
  }

  @Override
  public String toString() {
    return bucket.urlOf(key);
  }
}

package dev.permacode.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.SeekableByteChannel;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * A file or folder, which need not exist. It asks only what an object store can do too: there are
 * no locks, renames or appends. A file appears whole or not at all, and every listing that begins
 * after that shows it. Two locations are equal if they are spelled alike, and {@code toString} is
 * that spelling.
 */
public interface Location {
  enum Kind {
    FILE,
    FOLDER,
    /** Such as a pipe, or a link that leads nowhere. */
    OTHER
  }

  /**
   * What is at a location. Two are equal if they tell of the same content. A version alone decides
   * that where there is one, since a listing and a request for one object may differ on its time.
   *
   * @param changed when a file was last written to or replaced, as far as the store can tell
   * @param version the store's own name for the file's content, if it has one
   */
  record Status(Kind kind, long sizeBytes, Instant changed, String version) {
    public Status(Kind kind, long sizeBytes, Instant changed) {
      this(kind, sizeBytes, changed, "");
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Status that
          && kind == that.kind
          && sizeBytes == that.sizeBytes
          && version.equals(that.version)
          && (!version.isEmpty() || changed.equals(that.changed));
    }

    @Override
    public int hashCode() {
      return Objects.hash(kind, sizeBytes, version);
    }
  }

  /** Fills a file. */
  @FunctionalInterface
  interface Contents {
    void writeTo(OutputStream out) throws IOException;
  }

  /** Drafts in one folder, which are flushed together. Thread-safe. */
  interface ManyDrafts extends Closeable {
    /** May create it now, empty, as a folder takes only one new file at a time. */
    void reserve(Location draft, Audience audience) throws IOException;

    /** If it fails, the caller discards the draft. */
    void write(Location draft, Audience audience, Contents contents) throws IOException;

    /** Makes those that have been written outlast a power failure, if they are to be durable. */
    void flush() throws IOException;
  }

  String name();

  /** Null at the top. */
  @Nullable Location parent();

  /** Takes a name, or several with {@code /} between them. */
  Location resolve(String below);

  /** What {@link #resolve} would make the other from, if it is spelled as being below this. */
  default Optional<String> nameOf(Location below) {
    String prefix = toString().endsWith("/") ? toString() : this + "/";
    return Optional.of(below.toString())
        .filter(spelling -> spelling.startsWith(prefix))
        .map(spelling -> spelling.substring(prefix.length()));
  }

  /** The one spelling that all ways to this location share. */
  Location real() throws IOException;

  /**
   * The names that this goes by, each spelled from the top: as it is given, then as an entry of its
   * real folder, and so on through each link until the real one.
   */
  List<Location> aliases() throws IOException;

  /** The same, for one of many files that share their folders. */
  default List<Location> aliases(RealFolders folders) throws IOException {
    return aliases();
  }

  /** Null if nothing is here. */
  @Nullable Status status() throws IOException;

  default boolean isFolder() throws IOException {
    Status status = status();
    return status != null && status.kind == Kind.FOLDER;
  }

  /** Whether nothing is here, in a store where a folder with no files leaves no trace. */
  default boolean mayBeAnEmptyFolder() throws IOException {
    return false;
  }

  /** The folder's entries whose names start so. A folder that doesn't exist has none. */
  SortedMap<String, Status> list(String prefix) throws IOException;

  /** Of those of these entries that are there. It may cost less than asking for each. */
  default Map<String, Status> statuses(Set<String> names) throws IOException {
    return ManyFiles.ask(names, name -> resolve(name).status());
  }

  /**
   * These names, less any that no entry's starts with, if the store can tell that for less than
   * asking for each.
   */
  default Set<String> mayHave(Set<String> names) throws IOException {
    return names;
  }

  /** Of all of the folder's entries. It may cost less than {@link #list}. */
  default Set<String> names() throws IOException {
    return list("").keySet();
  }

  SeekableByteChannel open() throws IOException;

  /**
   * Opens the file that had this status. If it is replaced, either a read throws {@link
   * FileReplacedException}, or {@link #changedUnderReaders} says so.
   */
  default SeekableByteChannel open(Status seen) throws IOException {
    return open();
  }

  /** Whether those who opened the file with this status may have read another's bytes. */
  default boolean changedUnderReaders(Status seen) throws IOException {
    return !seen.equals(status());
  }

  Audience audience() throws IOException;

  /** Shuts this folder to those who may not read its files. */
  void restrictTo(Audience audience) throws IOException;

  /** Fails if no file could be written here. */
  void checkWritable() throws IOException;

  /** Whether {@link #create} can be trusted between machines in this folder, which exists. */
  default boolean isSafeToShare() throws IOException {
    return true;
  }

  /**
   * Makes this folder unless it is there, for all who may use the one above.
   *
   * @param audience of the folders above, if those are made too
   */
  default void makeLikeParent(Audience audience) throws IOException {}

  /**
   * Writes this file unless there is one, and makes the folders above it. Its bytes outlast a power
   * failure.
   *
   * @return false if there was one. After a lost answer, that may be this call's own.
   */
  boolean create(Audience audience, byte[] bytes) throws IOException;

  /**
   * Writes what is to become this file, which no reader of this folder sees yet.
   *
   * @param draft a new name in the same store. Any process can list it, and publish or discard it.
   * @param durable whether its bytes must outlast a power failure
   */
  void draft(Location draft, Audience audience, boolean durable, Contents contents)
      throws IOException;

  /** Puts the draft in this file's place, and uses it up. It does nothing if the draft has gone. */
  void publish(Location draft) throws IOException;

  /**
   * Whether {@link #publish} moves any file as it does a draft, and does nothing unless this one's
   * folder is there.
   */
  default boolean publishesByRenaming() {
    return false;
  }

  /** This name as a file that is changed by compare-and-set. Nothing else may be done to it. */
  default SwapFile asSwapFile() {
    throw new UnsupportedOperationException(this + " has no compare-and-set.");
  }

  /** Removes this draft, if it is there, so that it can't be published. */
  void discard() throws IOException;

  /** Removes the file, if it is there. */
  void delete() throws IOException;

  /**
   * The same, and where it may, also whatever a store keeps of deleted files, which slows its
   * listings.
   */
  default void purge() throws IOException {
    delete();
  }

  /** For this folder, if the store has a way that is quicker than one draft after another. */
  default @Nullable ManyDrafts openForManyDrafts(boolean durable) throws IOException {
    return null;
  }

  /**
   * How many small requests are worth having under way together, beyond those that keep cores busy.
   */
  default int requestsAtOnce() {
    return 1;
  }

  /** Makes the changes to this folder's entries outlast a power failure. */
  void flush() throws IOException;
}

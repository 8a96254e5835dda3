package dev.permacode.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.store.Location.Status;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A location on a mounted file system. Links are followed, and a draft is a plain file.
 *
 * @param spelling as the user gave it, perhaps from another folder than this process's
 */
public record LocalFile(Path path, Path spelling) implements Location {
  /** How the name of a file starts while it is being created. */
  public static final String TEMPORARY = ".permacode-";

  private static final int MOST_LISTINGS = 3;
  private static final Status LEADS_NOWHERE = new Status(Kind.OTHER, 0, Instant.EPOCH);

  public LocalFile(Path path) {
    this(path, path);
  }

  static LocalFile from(Path folder, Path spelling) {
    return new LocalFile(folder.resolve(spelling), spelling);
  }

  @Override
  public String name() {
    return Objects.toString(path.getFileName(), "");
  }

  @Override
  public @Nullable Location parent() {
    Path parent = path.toAbsolutePath().getParent();
    return parent == null ? null : new LocalFile(parent);
  }

  @Override
  public Location resolve(String below) {
    Path inner = path.resolve(below);
    return new LocalFile(inner, path.equals(spelling) ? inner : spelling.resolve(below));
  }

  @Override
  public LocalFile real() throws IOException {
    return new LocalFile(real(path));
  }

  private static Path real(Path path) throws IOException {
    try {
      if (Files.exists(path)) {
        return path.toRealPath();
      }
      // After missing/.. it may be there after all, and a link.
      Path entry = inRealFolder(path, new RealFolders());
      return !entry.equals(path) && Files.exists(entry) ? entry.toRealPath() : entry;
    } catch (NoSuchFileException justDeleted) {
      return inRealFolder(path, new RealFolders());
    }
  }

  private static Path inRealFolder(Path path, RealFolders folders) throws IOException {
    Path absolute = path.toAbsolutePath();
    Path folder = absolute.getParent();
    return folder == null
        ? absolute
        : folders.of(folder).resolve(absolute.getFileName()).normalize();
  }

  @Override
  public List<Location> aliases() throws IOException {
    return aliases(new RealFolders());
  }

  @Override
  public List<Location> aliases(RealFolders folders) throws IOException {
    Set<Path> aliases = new LinkedHashSet<>();
    Path given = path.toAbsolutePath().normalize();
    // After a link, .. is not the folder that its spelling suggests.
    boolean leadsThere = given.equals(path.toAbsolutePath()) || real(given).equals(real(path));
    Path entry = inRealFolder(leadsThere ? given : path, folders);
    if (leadsThere && !given.equals(entry)) {
      aliases.add(given);
    }
    while (aliases.add(entry) && Files.isSymbolicLink(entry)) {
      entry = inRealFolder(entry.resolveSibling(Files.readSymbolicLink(entry)), folders);
    }
    return aliases.stream().<Location>map(LocalFile::new).toList();
  }

  @Override
  public @Nullable Status status() throws IOException {
    try {
      BasicFileAttributes found = Files.readAttributes(path, BasicFileAttributes.class);
      Kind kind =
          found.isDirectory() ? Kind.FOLDER : found.isRegularFile() ? Kind.FILE : Kind.OTHER;
      // Not the inode's number, which a FUSE mount changes whenever the kernel forgets the file.
      return new Status(kind, found.size(), found.lastModifiedTime().toInstant());
    } catch (NoSuchFileException absent) {
      return Files.isSymbolicLink(path) ? LEADS_NOWHERE : null;
    }
  }

  /** An entry that goes before it is asked about may have been renamed, so it lists again. */
  @Override
  public SortedMap<String, Status> list(String prefix) throws IOException {
    for (int listings = 1; ; listings++) {
      List<LocalFile> entries = entries(prefix);
      SortedMap<String, Status> byName = new TreeMap<>();
      ManyFiles.ask(entries, LocalFile::status)
          .forEach((entry, status) -> byName.put(entry.name(), status));
      if (byName.size() == entries.size() || listings == MOST_LISTINGS) {
        return byName;
      }
    }
  }

  @Override
  public Set<String> names() throws IOException {
    return entries("").stream().map(LocalFile::name).collect(Collectors.toCollection(TreeSet::new));
  }

  private List<LocalFile> entries(String prefix) throws IOException {
    List<LocalFile> entries = new ArrayList<>();
    // Taking each path apart would cost more than listing it.
    String start = prefix.isEmpty() ? "" : path.resolve(prefix).toString();
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(path, each -> each.toString().startsWith(start))) {
      paths.forEach(each -> entries.add(new LocalFile(each)));
    } catch (NoSuchFileException absent) {
      // So it has no entries.
    } catch (DirectoryIteratorException e) {
      throw Objects.requireNonNull(e.getCause());
    }
    return entries;
  }

  @Override
  public SeekableByteChannel open() throws IOException {
    return FileChannel.open(path);
  }

  @Override
  public Audience audience() throws IOException {
    return LocalPermissions.of(path);
  }

  @Override
  public void restrictTo(Audience audience) throws IOException {
    LocalPermissions.restrict(path, audience);
  }

  /** Mounts of object stores have no hard links, and they keep their listings for minutes. */
  @Override
  public boolean isSafeToShare() throws IOException {
    Path file = Files.createFile(path.resolve(temporaryName()));
    Path second = path.resolve(temporaryName());
    try {
      return HardLinks.make(second, file, Files::createLink);
    } finally {
      Files.deleteIfExists(second);
      Files.delete(file);
    }
  }

  static String temporaryName() {
    return TEMPORARY + UUID.randomUUID();
  }

  /** Whether all who may write to this folder could write to one that this user makes in it. */
  public boolean passesOnItsWriters(int umask) throws IOException {
    return LocalPermissions.passesOnItsWriters(path, umask);
  }

  @Override
  public void makeLikeParent(Audience audience) throws IOException {
    if (!Files.isDirectory(path)) {
      make(folder(), audience);
      LocalPermissions.copy(folder(), Files.createDirectories(path));
    }
  }

  @Override
  public boolean create(Audience audience, byte[] bytes) throws IOException {
    make(folder(), audience);
    try {
      if (bytes.length == 0) {
        LocalPermissions.create(path, audience).close();
        return true;
      }
      Path whole = path.resolveSibling(temporaryName());
      write(whole, audience, true, out -> out.write(bytes));
      try {
        if (!HardLinks.make(path, whole, Files::createLink)) {
          Files.move(whole, path);
        }
      } finally {
        Files.deleteIfExists(whole);
      }
      return true;
    } catch (FileAlreadyExistsException taken) {
      return false;
    }
  }

  @Override
  public void draft(Location draft, Audience audience, boolean durable, Contents contents)
      throws IOException {
    make(((LocalFile) draft).folder(), audience);
    write(((LocalFile) draft).path, audience, durable, contents);
  }

  static void write(Path file, Audience audience, boolean durable, Contents contents)
      throws IOException {
    try (FileChannel channel = LocalPermissions.create(file, audience)) {
      if (durable) {
        FlushingOutput out = new FlushingOutput(channel);
        contents.writeTo(out);
        out.finish();
      } else {
        contents.writeTo(Channels.newOutputStream(channel));
      }
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  @Override
  public void publish(Location draft) throws IOException {
    try {
      Files.move(((LocalFile) draft).path, path, ATOMIC_MOVE);
    } catch (NoSuchFileException usedUp) {
      // Another has published it, or discarded it.
    }
  }

  @Override
  public SwapFile asSwapFile() {
    return new FolderSwap(this);
  }

  @Override
  public boolean publishesByRenaming() {
    return true;
  }

  @Override
  public void discard() throws IOException {
    delete();
  }

  @Override
  public void checkWritable() throws IOException {
    Path above = folder();
    while (!Files.exists(above, NOFOLLOW_LINKS)) {
      above = Objects.requireNonNull(above.getParent());
    }
    if (!Files.isDirectory(above)) {
      throw new FileAlreadyExistsException(above.toString());
    } else if (!Files.isWritable(above)) {
      throw new AccessDeniedException(above.toString());
    }
  }

  private Path folder() {
    return Objects.requireNonNull(path.toAbsolutePath().getParent());
  }

  private static void make(Path folder, Audience audience) throws IOException {
    if (!Files.isDirectory(folder)) {
      make(Objects.requireNonNull(folder.getParent()), audience);
      // After .. it may be one that was there all along.
      if (!Files.isDirectory(folder)) {
        LocalPermissions.restrict(Files.createDirectories(folder), audience);
      }
    }
  }

  @Override
  public void delete() throws IOException {
    Files.deleteIfExists(path);
  }

  @Override
  public @Nullable ManyDrafts openForManyDrafts(boolean durable) throws IOException {
    return LocalDrafts.in(path, durable);
  }

  @Override
  public void flush() throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (IOException e) {
      // EINVAL: the file system has no way to flush a folder, as autofs has none.
      if (!"Invalid argument".equals(e.getMessage())) {
        throw e;
      }
    }
  }

  @Override
  public String toString() {
    return spelling.toString();
  }
}

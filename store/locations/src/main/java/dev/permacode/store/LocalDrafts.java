package dev.permacode.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Thousands of drafts in one folder of a local disk. */
final class LocalDrafts implements Location.ManyDrafts {
  private static final int DRAFTS_A_FLUSH = 250;
  private static final int OWNER_MAY_WRITE = 0200;

  private final SecureDirectoryStream<Path> folder;
  private final FileSystemFlush fileSystem;
  private final EarlyFlush early;
  private final boolean durable;
  private final boolean isPrivate;
  private final Set<Location> reserved = ConcurrentHashMap.newKeySet();
  private final AtomicInteger written = new AtomicInteger();

  @SuppressWarnings("StreamResourceLeak") // It is closed with this.
  private LocalDrafts(Path path, FileSystemFlush fileSystem, boolean durable) throws IOException {
    this.folder = (SecureDirectoryStream<Path>) Files.newDirectoryStream(path);
    this.fileSystem = fileSystem;
    this.early = new EarlyFlush(fileSystem::flush);
    this.durable = durable;
    this.isPrivate = isPrivate(folder);
  }

  static @Nullable LocalDrafts in(Path path, boolean durable) throws IOException {
    FileSystemFlush fileSystem = FileSystemFlush.of(path);
    if (fileSystem == null) {
      return null;
    }
    try {
      return new LocalDrafts(path, fileSystem, durable);
    } catch (IOException e) {
      fileSystem.close();
      throw e;
    }
  }

  /** If not, another user could swap an empty draft for a file that they can read. */
  private static boolean isPrivate(SecureDirectoryStream<Path> folder) {
    try {
      PosixFileAttributes found =
          folder.getFileAttributeView(PosixFileAttributeView.class).readAttributes();
      return found.owner().equals(Files.getOwner(Path.of("/proc/self")))
          && !found.permissions().contains(GROUP_WRITE)
          && !found.permissions().contains(OTHERS_WRITE);
    } catch (IOException unknown) {
      return false;
    }
  }

  @Override
  public void reserve(Location draft, Audience audience) throws IOException {
    if (isPrivate && (audience.mode() & OWNER_MAY_WRITE) != 0) {
      LocalPermissions.create(((LocalFile) draft).path(), audience).close();
      reserved.add(draft);
    }
  }

  @Override
  public void write(Location draft, Audience audience, Location.Contents contents)
      throws IOException {
    if (reserved.remove(draft)) {
      try (OutputStream out = reopen(draft)) {
        contents.writeTo(out);
      }
    } else {
      draft.draft(draft, audience, false, contents);
    }
    if (durable && written.incrementAndGet() % DRAFTS_A_FLUSH == 0) {
      var _ = early.start();
    }
  }

  /** One that another run has discarded stays gone, as that run may discard its name again. */
  private OutputStream reopen(Location draft) throws IOException {
    try {
      return Channels.newOutputStream(
          folder.newByteChannel(Path.of(draft.name()), Set.of(WRITE, NOFOLLOW_LINKS)));
    } catch (NoSuchFileException gone) {
      if (draft.status() != null) {
        // The folder itself has been replaced.
        throw gone;
      }
      return OutputStream.nullOutputStream();
    }
  }

  @Override
  public void flush() throws IOException {
    if (durable) {
      fileSystem.flush();
      early.await();
    }
  }

  @Override
  public void close() throws IOException {
    fileSystem.close();
    folder.close();
  }
}

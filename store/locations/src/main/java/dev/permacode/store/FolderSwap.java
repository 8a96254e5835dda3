package dev.permacode.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Compare-and-set in a folder, which needs only an atomic rename. The revision is the file
 * TAG.record whose empty TAG.head exists, and a writer renames that head. Tags are random.
 * verification/model/folder.pml shows that each flush is needed.
 */
record FolderSwap(LocalFile folder) implements SwapFile {
  private static final String HEAD = ".head";
  private static final String RECORD = ".record";

  /**
   * A listing can show a head that is being renamed twice or not at all, or one that has just gone.
   */
  private static final int MOST_LISTINGS = 20;

  @Override
  public Optional<Revision> read() throws IOException {
    for (int listings = 1; ; listings++) {
      Set<String> names = folder.names();
      List<String> heads = tags(names, HEAD).toList();
      if (heads.size() == 1) {
        String head = heads.getFirst();
        // A power cut could still undo a rename that its writer has not flushed.
        folder.flush();
        try {
          return Optional.of(
              new Revision(Files.readAllBytes(path(head, RECORD)), head, birthOf(head)));
        } catch (NoSuchFileException replaced) {
          if (Files.exists(path(head, HEAD))) {
            return Optional.of(new Revision(new byte[0], head));
          }
        }
      } else if (names.isEmpty() && (listings > 1 || !folder.isFolder())) {
        return Optional.empty();
      }
      if (listings == MOST_LISTINGS) {
        throw new FileSystemException(folder.toString(), null, folder.name() + troubleWith(heads));
      }
    }
  }

  /**
   * The head is only ever renamed. So where a file system keeps no time of birth, the time of
   * change that Java gives instead is the same.
   */
  private long birthOf(String head) throws IOException {
    return Files.readAttributes(path(head, HEAD), BasicFileAttributes.class)
        .creationTime()
        .to(TimeUnit.MILLISECONDS);
  }

  /** Nothing shows which of several is the newest. */
  private static String troubleWith(List<String> heads) {
    return heads.isEmpty()
        ? " has no file that ends in " + HEAD + ". If that lasts, move it away"
        : " has several files that end in "
            + HEAD
            + ", as when a folder is copied over an earlier copy. Copy it afresh into an empty folder, or move it away";
  }

  private static Stream<String> tags(Set<String> names, String ending) {
    return names.stream()
        .filter(name -> name.endsWith(ending))
        .map(name -> name.substring(0, name.length() - ending.length()));
  }

  private Path path(String tag, String ending) {
    return folder.path().resolve(tag + ending);
  }

  @Override
  public Optional<String> swap(Optional<String> tag, byte[] bytes) throws IOException {
    String next = UUID.randomUUID().toString();
    boolean landed = tag.isPresent() ? replace(tag.get(), next, bytes) : create(next, bytes);
    return Optional.of(next).filter(_ -> landed);
  }

  private boolean replace(String old, String next, byte[] bytes) throws IOException {
    // Each of these was made for the old head or an earlier one, and so is dead once that has gone.
    // A record that comes later may be about to become the head.
    List<String> earlier = tags(folder.names(), RECORD).toList();
    try {
      write(path(next, RECORD), bytes);
      folder.flush();
      // If this fails the record stays, since NFS may have repeated a request that took effect.
      Files.move(path(old, HEAD), path(next, HEAD), ATOMIC_MOVE);
    } catch (NoSuchFileException replaced) {
      return false;
    }
    folder.flush();
    for (String dead : earlier) {
      Files.deleteIfExists(path(dead, RECORD));
    }
    return true;
  }

  /** No listing proves that there is no head, so the first comes in a folder of its own. */
  private boolean create(String first, byte[] bytes) throws IOException {
    FolderSwap draft =
        new FolderSwap(new LocalFile(folder.path().resolveSibling(LocalFile.temporaryName())));
    draft.folder.makeLikeParent(Audience.EVERYONE);
    try {
      write(draft.path(first, RECORD), bytes);
      write(draft.path(first, HEAD), new byte[0]);
      draft.folder.flush();
      Files.move(draft.folder.path(), folder.path(), ATOMIC_MOVE);
    } catch (IOException e) {
      Files.deleteIfExists(draft.path(first, HEAD));
      Files.deleteIfExists(draft.path(first, RECORD));
      Files.deleteIfExists(draft.folder.path());
      if (folder.names().isEmpty()) {
        throw e;
      }
      return false;
    }
    Objects.requireNonNull(folder.parent()).flush();
    return true;
  }

  private static void write(Path file, byte[] bytes) throws IOException {
    LocalFile.write(file, Audience.EVERYONE, true, out -> out.write(bytes));
  }
}

package dev.permacode.store;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** Unlike a rename, a link leaves it to the server to say whether a name is free. */
final class HardLinks {
  /** What file systems without links answer. Java gives an errno only in words. */
  private static final Set<String> UNSUPPORTED =
      Set.of(
          "Operation not permitted",
          "Operation not supported",
          "Not supported",
          "Function not implemented",
          "Invalid argument",
          "Invalid cross-device link",
          "Too many links");

  /** The system's call. */
  @FunctionalInterface
  interface Call {
    void link(Path name, Path existing) throws IOException;
  }

  private HardLinks() {}

  /** False only if the file system has no links, and not if this one has merely failed. */
  static boolean make(Path name, Path existing, Call call) throws IOException {
    try {
      call.link(name, existing);
      return true;
    } catch (FileSystemException e) {
      if (!mayBeUnsupported(e) || worksUnderAnotherName(existing, call)) {
        throw e;
      }
      return false;
    }
  }

  private static boolean worksUnderAnotherName(Path existing, Call call) throws IOException {
    Path probe = existing.resolveSibling(LocalFile.temporaryName());
    try {
      call.link(probe, existing);
    } catch (FileSystemException e) {
      if (!mayBeUnsupported(e)) {
        throw e;
      }
      return false;
    }
    Files.deleteIfExists(probe);
    return true;
  }

  private static boolean mayBeUnsupported(FileSystemException e) {
    return e instanceof AccessDeniedException
        || UNSUPPORTED.contains(String.valueOf(e.getReason()));
  }
}

package dev.permacode.authority;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;

/** Files that only their owner can read, from the moment that they exist. */
final class SecretFiles {
  private SecretFiles() {}

  static void createFolder(Path folder) throws IOException {
    Files.createDirectories(folder, mode("rwx------"));
  }

  /** Fails if the name is taken. */
  static void create(Path file, byte[] contents) throws IOException {
    OutputStream out =
        Channels.newOutputStream(
            Files.newByteChannel(file, Set.of(CREATE_NEW, WRITE, SYNC), mode("rw-------")));
    try (out) {
      out.write(contents);
    } catch (IOException e) {
      Files.delete(file);
      throw e;
    }
  }

  /** Readers see the old file or the new, and never a part. */
  static void replace(Path file, byte[] contents) throws IOException {
    Path draft = file.resolveSibling("." + UUID.randomUUID() + ".tmp");
    create(draft, contents);
    Files.move(draft, file, ATOMIC_MOVE);
  }

  private static FileAttribute<?> mode(String mode) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
  }
}

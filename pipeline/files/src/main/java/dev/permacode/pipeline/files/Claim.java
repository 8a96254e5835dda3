package dev.permacode.pipeline.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.permacode.pipeline.support.Json;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files that one run of a job means to write into a folder. The run keeps the claim's file
 * locked while it lives, and removes it once its manifest is there.
 */
record Claim(Job job, String run, List<String> files, List<CodeColumn> codeColumns) {
  private static final String PREFIX = ".permacode-";
  private static final String SUFFIX = ".claim";
  private static final String DRAFT = ".tmp";

  /** A run is named by a UUID. */
  private static final String ANY_RUN = "????????-????-????-????-????????????";

  /** Reads all claims but the caller's own: opening that one again would drop its lock. */
  static List<Claim> allIn(Path folder, @Nullable Claim own) throws IOException {
    List<Claim> claims = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + "*" + SUFFIX)) {
      for (Path file : files) {
        try {
          if (own == null || !file.equals(own.fileIn(folder))) {
            claims.add(Json.read(file, Claim.class));
          }
        } catch (NoSuchFileException finished) {
          // Its manifest is there by now, and manifests are read after claims.
        }
      }
    }
    return claims;
  }

  /** The claims that are still being written, or whose runs were killed at that. */
  static List<Path> unstakedIn(Path folder) throws IOException {
    List<Path> drafts = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + ANY_RUN + DRAFT)) {
      files.forEach(drafts::add);
    }
    return drafts;
  }

  /** Makes the claim known, already locked. Closing the result lets go of the lock. */
  Closeable stake(Path folder) throws IOException {
    Path draft = folder.resolve(PREFIX + run + DRAFT);
    FileChannel channel = FileChannel.open(draft, CREATE_NEW, WRITE);
    try {
      channel.lock();
      Channels.newOutputStream(channel).write(Json.stored(this).getBytes(UTF_8));
      // A claim that a power failure had emptied would stop every command in the folder.
      channel.force(true);
      Files.move(draft, fileIn(folder), ATOMIC_MOVE);
      return channel;
    } catch (IOException e) {
      channel.close();
      Files.deleteIfExists(draft);
      throw e;
    }
  }

  boolean isRunning(Path folder) throws IOException {
    return isLocked(fileIn(folder));
  }

  static boolean isLocked(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException finished) {
      return false;
    }
  }

  /** Where a file is written before it takes its name. */
  Path draftOf(Path folder, int index) {
    return folder.resolve(files.get(index)).resolveSibling(PREFIX + run + "-" + index + DRAFT);
  }

  Path draftOfManifest(Path folder) {
    return folder.resolve(PREFIX + run + "-manifest" + DRAFT);
  }

  void deleteDrafts(Path folder) throws IOException {
    Files.deleteIfExists(draftOfManifest(folder));
    for (int index = 0; index < files.size(); index++) {
      if (Files.exists(draftOf(folder, index))) {
        Files.deleteIfExists(draftOf(folder, index));
      }
    }
  }

  void withdraw(Path folder) throws IOException {
    deleteDrafts(folder);
    Files.deleteIfExists(fileIn(folder));
  }

  Path fileIn(Path folder) {
    return folder.resolve(PREFIX + run + SUFFIX);
  }
}

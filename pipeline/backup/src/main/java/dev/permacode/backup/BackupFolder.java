package dev.permacode.backup;

import dev.permacode.core.Bytes;
import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.ReadOnlyChannel;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The files of a backup, none of which ever changes. Run N writes N-RANDOM.strings, as many as it
 * needs, and then N.manifest.
 */
final class BackupFolder {
  private static final String LABEL = "permacode-backup";
  private static final String MANIFEST = ".manifest";
  private static final String PART = ".strings";
  private static final int MOST_BLOCK_BYTES = 16 << 20;
  private static final Pattern OWN_FILE =
      Pattern.compile("([0-9]{8})(\\.manifest|-[0-9a-f]{16}\\.strings)");

  /** They hold every value, and the seed. */
  private static final Audience READERS = Audience.OWNER;

  private interface Access<T> {
    T call() throws IOException;
  }

  private final Location folder;
  private final Set<String> names;

  BackupFolder(Location folder) {
    this.folder = folder;
    this.names = access(folder::names);
  }

  private <T> T access(Access<T> work) {
    try {
      return work.call();
    } catch (IOException e) {
      throw new PermacodeException(
          Kind.UNAVAILABLE,
          "Can't use the backup %s: %s.".formatted(folder, FileErrors.reason(e)),
          e);
    }
  }

  /** 0 if no run has finished. */
  int lastRun() {
    return names.stream()
        .filter(name -> name.endsWith(MANIFEST))
        .mapToInt(BackupFolder::runOf)
        .max()
        .orElse(0);
  }

  private static int runOf(String name) {
    Matcher own = OWN_FILE.matcher(name);
    return own.matches() ? Integer.parseInt(own.group(1)) : 0;
  }

  /** The sum of the parts' random numbers. */
  static long digestOf(Collection<String> parts) {
    return parts.stream()
        .mapToLong(
            name -> HexFormat.fromHexDigitsToLong(name, name.indexOf('-') + 1, name.indexOf('.')))
        .sum();
  }

  /** Reads the earlier manifests only if the parts are not those that the last one sums up. */
  void requireAllFiles(int run, BackupManifest last) {
    Set<String> parts =
        names.stream()
            .filter(
                name -> name.endsWith(PART) && runOf(name) >= last.firstRun() && runOf(name) <= run)
            .collect(Collectors.toCollection(TreeSet::new));
    boolean isWhole =
        IntStream.rangeClosed(last.firstRun(), run)
            .allMatch(it -> names.contains(nameOf(it, MANIFEST)));
    if (isWhole && digestOf(parts) == last.partsDigest()) {
      return;
    }
    for (int each = last.firstRun(); isWhole && each <= run; each++) {
      isWhole = manifest(each).parts().stream().allMatch(part -> parts.remove(part.name()));
    }
    if (!isWhole) {
      throw damaged("some of its files have gone. Use another folder");
    }
    parts.forEach(this::delete);
  }

  private static String nameOf(int run, String ending) {
    return String.format(Locale.ROOT, "%08d%s", run, ending);
  }

  BackupManifest manifest(int run) {
    Location file = folder.resolve(nameOf(run, MANIFEST));
    byte[] frame =
        access(
            () -> {
              try (InputStream in = Channels.newInputStream(file.open())) {
                return in.readAllBytes();
              }
            });
    return Frame.decode(BackupManifest.class, frame, file.toString());
  }

  byte[] block(String part, long offset, BackupManifest.Block block) {
    if (runOf(part) == 0) {
      throw damaged("a manifest names a file that is not its own");
    }
    if (block.length() > MOST_BLOCK_BYTES) {
      throw damaged("a block is too long");
    }
    ByteBuffer bytes = ByteBuffer.allocate(block.length());
    boolean isWhole =
        access(
            () -> {
              try (SeekableByteChannel in = folder.resolve(part).open().position(offset)) {
                if (in instanceof ReadOnlyChannel remote) {
                  remote.expect(offset, offset + block.length());
                }
                while (bytes.hasRemaining() && in.read(bytes) >= 0) {}
                return !bytes.hasRemaining();
              }
            });
    if (!isWhole || Bytes.checksum(bytes.array(), 0, block.length()) != block.checksum()) {
      throw damaged(part + " has changed, or is cut short");
    }
    return bytes.array();
  }

  PermacodeException damaged(String how) {
    return PermacodeException.damaged("The backup %s is damaged: %s.".formatted(folder, how));
  }

  /** Makes an empty folder a backup's. */
  void claim() {
    if (names.contains(LABEL)) {
      return;
    } else if (names.stream()
        .anyMatch(
            name -> runOf(name) == 0 && !name.startsWith(".") && !name.equals("lost+found"))) {
      throw PermacodeException.invalid(
          folder + " has other files. Give each dictionary's backup a folder of its own.");
    }
    access(() -> folder.resolve(LABEL).create(READERS, new byte[0]));
  }

  /** Other processes may have written the parts. */
  void requireWritten(List<BackupManifest.Part> parts) {
    BackupFolder now = new BackupFolder(folder);
    if (!parts.stream().allMatch(part -> now.names.contains(part.name()))) {
      throw PermacodeException.unavailable(
          folder
              + " lacks files that were just written. Any workers must see the same folder as the command, and no other backup may write to it.");
    }
  }

  Location location() {
    return folder;
  }

  /** Returns its name. */
  String addPart(int run, long random, byte[] blocks) {
    String name = nameOf(run, "-%016x%s".formatted(random, PART));
    access(() -> folder.resolve(name).create(READERS, blocks));
    return name;
  }

  /** Returns false if another run has taken the number. */
  boolean addManifest(int run, BackupManifest manifest) {
    byte[] frame = Frame.encode(BackupManifest.class, manifest);
    boolean isNew =
        access(
            () -> {
              folder.flush();
              boolean created = folder.resolve(nameOf(run, MANIFEST)).create(READERS, frame);
              folder.flush();
              return created;
            });
    return isNew || Arrays.equals(frame, Frame.encode(BackupManifest.class, manifest(run)));
  }

  /**
   * Deletes what a run leaves that can never be part of the backup. Until some manifest has the
   * run's number or a later one that is nothing, since the run's own may still be on its way.
   */
  void tidyAfter(int run) {
    BackupFolder now = new BackupFolder(folder);
    int lastRun = now.lastRun();
    if (lastRun < run) {
      return;
    }
    BackupManifest last = manifest(lastRun);
    if (run < lastRun && run >= last.firstRun()) {
      now.deleteLeftovers(run, manifest(run));
    } else {
      now.deleteLeftovers(lastRun, last);
    }
  }

  /** Deletes the runs that it has replaced, and what other tries at it have left. */
  void deleteLeftovers(int run, BackupManifest finished) {
    Set<String> kept =
        finished.parts().stream().map(BackupManifest.Part::name).collect(Collectors.toSet());
    for (String name : names) {
      if ((runOf(name) == run && name.endsWith(PART) && !kept.contains(name))
          || (runOf(name) > 0 && runOf(name) < finished.firstRun())
          // A run that was killed may have left an erased value in it.
          || name.startsWith(LocalFile.TEMPORARY)) {
        delete(name);
      }
    }
  }

  private void delete(String name) {
    access(
        () -> {
          folder.resolve(name).delete();
          return name;
        });
  }

  @Override
  public String toString() {
    return folder.toString();
  }
}

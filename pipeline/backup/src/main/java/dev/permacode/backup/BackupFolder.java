package dev.permacode.backup;

import dev.permacode.core.Bytes;
import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import dev.permacode.records.VersionRecord;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.ReadOnlyChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files of a backup, none of which ever changes. Run N writes N-RANDOM.strings, N-RANDOM.parts
 * and N-RANDOM.versions, as many as it needs, and then N.manifest. An instance lists the folder
 * once, when it first needs to.
 */
final class BackupFolder {
  private static final String LABEL = "permacode-backup";
  private static final String MANIFEST = ".manifest";
  private static final String PART = ".strings";
  private static final String VERSIONS = ".versions";
  private static final String PARTS = ".parts";
  private static final int MOST_BLOCK_BYTES = 16 << 20;
  private static final Pattern OWN_FILE =
      Pattern.compile("([0-9]{8})(\\.manifest|-[0-9a-f]{16}\\.(strings|versions|parts))");

  /** They hold every value, and the seed. */
  private static final Audience READERS = Audience.OWNER;

  private interface Access<T> {
    T call() throws IOException;
  }

  private final Location folder;
  private @Nullable Set<String> names;

  /** Whether two writers are known to be kept apart, by the store or on the user's word. */
  private boolean isFenced;

  BackupFolder(Location folder) {
    this(folder, false);
  }

  BackupFolder(Location folder, boolean isSoleWriter) {
    this.folder = folder;
    this.isFenced = isSoleWriter;
  }

  private <T> T access(Access<T> work) {
    try {
      return work.call();
    } catch (IOException e) {
      String advice =
          e instanceof NoSuchFileException
              ? " If another backup has just rewritten it, run this again."
              : "";
      throw new PermacodeException(
          Kind.UNAVAILABLE,
          "Can't use the backup %s: %s.%s".formatted(folder, FileErrors.reason(e), advice),
          e);
    }
  }

  /** 0 if no run has finished. */
  int lastRun() {
    return names().stream()
        .filter(name -> name.endsWith(MANIFEST))
        .mapToInt(BackupFolder::runOf)
        .max()
        .orElse(0);
  }

  /** 0 for a file that no run has written. */
  static int runOf(String name) {
    Matcher own = OWN_FILE.matcher(name);
    return own.matches() ? Integer.parseInt(own.group(1)) : 0;
  }

  /** Whether a manifest may name it. */
  static boolean isListable(String name) {
    return runOf(name) > 0 && !name.endsWith(MANIFEST);
  }

  Set<String> names() {
    if (names == null) {
      names = access(folder::names);
    }
    return names;
  }

  BackupFolder listedAfresh() {
    return new BackupFolder(folder, isFenced);
  }

  boolean hasManifest(int run) {
    return names().contains(nameOf(run, MANIFEST));
  }

  /** What the file adds to a manifest's digest of names: its random number. */
  static long digestOf(String name) {
    return HexFormat.fromHexDigitsToLong(name, name.indexOf('-') + 1, name.indexOf('.'));
  }

  /** Such a run's files would never be deleted, whatever is erased. */
  void requireNoRunAbove(int next) {
    if (names().stream().anyMatch(name -> runOf(name) > next)) {
      throw damaged("its last manifest has gone. Use another folder, and delete this one");
    }
  }

  private static String nameOf(int run, String ending) {
    return String.format(Locale.ROOT, "%08d%s", run, ending);
  }

  BackupManifest manifest(int run) {
    return read(BackupManifest.class, nameOf(run, MANIFEST));
  }

  List<VersionRecord> versionsIn(String file) {
    return read(BackupManifest.Page.class, file).versions();
  }

  List<BackupManifest.Part> partsIn(BackupManifest.PartsFile file) {
    byte[] frame = BlockKeys.apply(file.key(), bytesOf(file.name()));
    return Frame.decode(BackupManifest.PartsPage.class, frame, own(file.name()).toString()).parts();
  }

  private <T> T read(Class<T> type, String name) {
    return Frame.decode(type, bytesOf(name), own(name).toString());
  }

  private byte[] bytesOf(String name) {
    return access(
        () -> {
          try (SeekableByteChannel in = own(name).open()) {
            return read(in, 0, Math.toIntExact(in.size()));
          }
        });
  }

  /** Fewer if the file is too short. */
  private static byte[] read(SeekableByteChannel in, long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    if (in.position(offset) instanceof ReadOnlyChannel remote) {
      remote.expect(offset, offset + length);
    }
    while (bytes.hasRemaining() && in.read(bytes) >= 0) {}
    return bytes.hasRemaining() ? Arrays.copyOf(bytes.array(), bytes.position()) : bytes.array();
  }

  private Location own(String name) {
    if (runOf(name) == 0) {
      throw damaged("a manifest names a file that is not its own");
    }
    return folder.resolve(name);
  }

  byte[] block(String part, long offset, BackupManifest.Block block) {
    if (block.length() > MOST_BLOCK_BYTES) {
      throw damaged("a block is too long");
    }
    byte[] bytes =
        access(
            () -> {
              try (SeekableByteChannel in = own(part).open()) {
                return BlockKeys.apply(block.key(), read(in, offset, block.length()));
              }
            });
    if (bytes.length < block.length()
        || Bytes.checksum(bytes, 0, block.length()) != block.checksum()) {
      throw damaged(part + " has changed, or is cut short");
    }
    return bytes;
  }

  PermacodeException damaged(String how) {
    return PermacodeException.damaged("The backup %s is damaged: %s.".formatted(folder, how));
  }

  /** Makes an empty folder a backup's. A run does this before it writes. */
  void claim() {
    if (!names().contains(LABEL)) {
      if (names().stream()
          .anyMatch(
              name -> runOf(name) == 0 && !name.startsWith(".") && !name.equals("lost+found"))) {
        throw PermacodeException.invalid(
            folder + " has other files. Give each dictionary's backup a folder of its own.");
      }
      access(() -> folder.resolve(LABEL).create(READERS, new byte[0]));
    }
    requireFence();
  }

  /** If two runs could both create one manifest, the loser would delete the winner's strings. */
  private void requireFence() {
    isFenced = isFenced || access(folder::isSafeToShare);
    if (!isFenced) {
      throw PermacodeException.invalid(
          folder
              + " is in a store that can't keep two backups apart, such as a disk with no hard links or a"
              + " mounted bucket. Use another folder or the bucket's own s3:// path, or if no two"
              + " backups to it can ever overlap, add --sole-writer.");
    }
  }

  /**
   * Other processes may have written the parts. Their keys may follow only if any run that
   * overtakes this one will find them, and delete them.
   */
  void requireWritten(int run, List<String> files) {
    BackupFolder now = listedAfresh();
    if (now.lastRun() >= run && !files.isEmpty()) {
      throw overtaken();
    } else if (!now.names().containsAll(files)) {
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
    return add(run, random, PART, blocks);
  }

  private String add(int run, long random, String ending, byte[] bytes) {
    String name = nameOf(run, "-%016x%s".formatted(random, ending));
    if (!create(name, bytes)) {
      throw changedOnWriting(name);
    }
    return name;
  }

  /** Reads the file back. Returns false if its name was taken, by other bytes. */
  private boolean create(String name, byte[] bytes) {
    boolean isNew = access(() -> folder.resolve(name).create(READERS, bytes));
    boolean isSame = Arrays.equals(bytes, bytesOf(name));
    if (isNew && !isSame) {
      // A spoilt manifest would hide all of the sound ones before it.
      remove(name);
      sync();
      throw changedOnWriting(name);
    }
    return isSame;
  }

  private PermacodeException changedOnWriting(String name) {
    return PermacodeException.unavailable(
        "%s did not read back as it was written. Check its disk, and run this again."
            .formatted(folder.resolve(name)));
  }

  /** Returns the file's name. */
  String addVersions(int run, Scheduler random, List<VersionRecord> versions) {
    byte[] frame = frameOf(BackupManifest.Page.class, new BackupManifest.Page(versions));
    return add(run, random.randomLong(), VERSIONS, frame);
  }

  BackupManifest.PartsFile addParts(int run, Scheduler random, List<BackupManifest.Part> parts) {
    String key = BlockKeys.next(random);
    byte[] frame = frameOf(BackupManifest.PartsPage.class, new BackupManifest.PartsPage(parts));
    return new BackupManifest.PartsFile(
        add(run, random.randomLong(), PARTS, BlockKeys.apply(key, frame)), key);
  }

  private static <T> byte[] frameOf(Class<T> type, T record) {
    return Frame.encode(type, record, FormatLevel.newest());
  }

  /** Fails if another run has taken the number. */
  void addManifest(int run, BackupManifest manifest) {
    sync();
    if (!create(nameOf(run, MANIFEST), frameOf(BackupManifest.class, manifest))) {
      throw overtaken();
    }
  }

  PermacodeException overtaken() {
    return new PermacodeException(
        Kind.EXISTS, "Another backup to " + folder + " has just finished. Run this again.");
  }

  /**
   * Throws unless a run is durably part of the backup as it is now, whoever wrote it. One that
   * replaces the runs before it frees their numbers, so having a manifest is not enough.
   */
  void requireKept(int run) {
    BackupManifest last = manifest(Math.max(run, listedAfresh().lastRun()));
    if (run < last.firstRun()) {
      throw overtaken();
    }
    sync();
    if (folder instanceof LocalFile local) {
      access(() -> syncNamesOf(local.real().path()));
    }
  }

  /** A run, perhaps one that was killed, may have made any folder that this user can make. */
  private static Path syncNamesOf(Path folder) throws IOException {
    for (Path above = folder.getParent();
        above != null && Files.isWritable(above) && Files.isReadable(above);
        above = above.getParent()) {
      new LocalFile(above).flush();
    }
    return folder;
  }

  void sync() {
    access(
        () -> {
          folder.flush();
          return folder;
        });
  }

  void delete(String name) {
    requireFence();
    remove(name);
  }

  private void remove(String name) {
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

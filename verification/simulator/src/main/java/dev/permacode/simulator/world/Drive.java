package dev.permacode.simulator.world;

import dev.permacode.core.env.Disk;
import dev.permacode.storage.StoredFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A host's storage. It outlives processes, and keeps only the promises that fsync makes. */
public final class Drive {
  /** The files, as a snapshot of the device or a power loss leaves them, and when each was made. */
  public record Image(SortedMap<String, byte[]> files, Map<String, Long> births) {
    public static final Image EMPTY = new Image(new TreeMap<>());

    public Image(SortedMap<String, byte[]> files) {
      this(files, Map.of());
    }

    /** As a program that copies files leaves them. */
    public Image copied() {
      Map<String, Long> later = new TreeMap<>(births);
      later.replaceAll((_, _) -> Long.MAX_VALUE);
      return new Image(files, later);
    }
  }

  static final long ROOMY_BYTES = 1L << 40;

  final SortedMap<String, Inode> files = new TreeMap<>();

  /** Told of each operation and its file, before it happens. It may kill the process. */
  BiConsumer<String, String> beforeOperation = (operation, name) -> {};

  /**
   * Sees the process's own copy of what it has just read or is about to write, and may change it.
   */
  public interface Memory {
    void pass(String operation, byte[] bytes, int offset, int length);
  }

  Memory memory = (_, _, _, _) -> {};
  long freeBytes = ROOMY_BYTES;
  boolean hasQuota;

  /** With none, reads take no time, and nothing leaves the cache. */
  @Nullable Device device;

  private int errorPercent;
  private @Nullable DiskError nextError;
  private final Set<String> unreadable = new HashSet<>();
  private @Nullable SimProcess user;

  /** The handles of the process that has the drive mounted. */
  final List<Inode> open = new ArrayList<>();

  /** That process's caches. */
  final List<FaultyMemory> caches = new ArrayList<>();

  private final World world;
  private final SortedMap<String, Inode> syncedFiles = new TreeMap<>();
  private final List<NameChange> unsyncedChanges = new ArrayList<>();

  private record NameChange(String folder, Consumer<Map<String, Inode>> change) {}

  boolean isSteady;

  public Drive(World world) {
    this.world = world;
  }

  public Disk mount(SimProcess process) {
    return mount(process, "");
  }

  /** A folder is the start of its files' names here, and ends with a slash. */
  public Disk mount(SimProcess process, String folder) {
    if (!process.equals(user)) {
      user = process;
      open.clear();
      caches.clear();
    }
    return new MountedDrive(world, this, process, folder);
  }

  /** From now on reads take time. The cache starts empty. */
  public void runAt(DiskSpeed speed) {
    device = new Device(world, speed);
  }

  /** From now on, every sync takes the same time. */
  public void makeSteady() {
    isSteady = true;
  }

  /** As when other work takes the machine's memory. A node's own cache stays. */
  public void emptyCache() {
    if (device != null) {
      device.emptyCache();
    }
  }

  /** Flips one bit in that share of the pages that the process has cached. Returns in how many. */
  public int flipCachedBits(int percent) {
    return caches.stream().mapToInt(cache -> cache.flipBits(world.chance(), percent)).sum();
  }

  /** Whether the memory of the process's caches has these bytes, in use or not. */
  public boolean hasCached(byte[] bytes) {
    return caches.stream().anyMatch(cache -> cache.has(bytes));
  }

  public void slowBy(int factor) {
    if (device != null) {
      device.slowness = factor;
    }
  }

  public void beforeOperation(BiConsumer<String, String> watcher) {
    beforeOperation = watcher;
  }

  public void inMemory(Memory fault) {
    memory = fault;
  }

  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  public List<String> packs() {
    return names().stream().filter(name -> name.endsWith(StoredFile.SUFFIX)).toList();
  }

  /** What a read from the device would give. */
  public byte[] bytesOf(String name) {
    return Objects.requireNonNull(files.get(name)).uncached();
  }

  public int size(String name) {
    return Objects.requireNonNull(files.get(name)).size;
  }

  void changeDirectory(String folder, Consumer<Map<String, Inode>> change) {
    change.accept(files);
    unsyncedChanges.add(new NameChange(folder, change));
  }

  void syncDirectory(String folder) {
    unsyncedChanges.stream()
        .filter(each -> each.folder.equals(folder))
        .forEach(each -> each.change.accept(syncedFiles));
    unsyncedChanges.removeIf(each -> each.folder.equals(folder));
  }

  /** What a process that started now would read from the device, with no power lost. */
  public Image currentImage() {
    return image(files, Inode::uncached);
  }

  /** What is sure to survive a power loss now. */
  public Image durableImage() {
    SortedMap<String, Inode> sure = new TreeMap<>(syncedFiles);
    sure.keySet().retainAll(files.keySet());
    files.forEach(
        (name, now) ->
            sure.computeIfPresent(
                name, (_, old) -> Arrays.equals(old.synced, now.synced) ? old : null));
    return image(sure, inode -> inode.synced);
  }

  /** One of the states that a power loss now could leave. */
  public Image imageAfterPowerLoss() {
    Chance chance = world.chance();
    SortedMap<String, Inode> survivors = new TreeMap<>(syncedFiles);
    int lossPercent = chance.pickOf(0, 50, 100);
    for (NameChange each : unsyncedChanges) {
      if (!chance.percent(lossPercent)) {
        each.change.accept(survivors);
      }
    }
    return image(survivors, inode -> inode.afterPowerLoss(chance));
  }

  private static Image image(SortedMap<String, Inode> inodes, Function<Inode, byte[]> content) {
    SortedMap<String, byte[]> copy = new TreeMap<>();
    inodes.forEach((name, inode) -> copy.put(name, content.apply(inode)));
    Map<String, Long> births = new TreeMap<>();
    inodes.forEach((name, inode) -> births.put(name, inode.born));
    return new Image(copy, births);
  }

  /** Replaces everything. No process may be using the drive. */
  public void restore(Image image) {
    files.clear();
    emptyCache();
    unsyncedChanges.clear();
    image.files.forEach((name, bytes) -> files.put(name, Inode.holding(bytes)));
    files.forEach((name, inode) -> inode.born = image.births.getOrDefault(name, 0L));
    syncedFiles.clear();
    syncedFiles.putAll(files);
  }

  public void damage(String name, Damage damage) {
    Inode inode = Objects.requireNonNull(files.get(name));
    if (damage.shape() == Damage.Shape.REPLACED) {
      Inode other = Inode.holding(damage.applyTo(inode.uncached().clone()));
      files.put(name, other);
      // The process can't know of it if the damage is in a part that it no longer uses.
      open.removeIf(inode::equals);
      Consumer<Map<String, Inode>> replacing = names -> names.replace(name, inode, other);
      replacing.accept(syncedFiles);
      // A rename that is yet to be synced must not bring the first file back.
      unsyncedChanges.replaceAll(
          each -> new NameChange(each.folder, each.change.andThen(replacing)));
    } else {
      inode.damage(damage::applyTo, damage.shape() == Damage.Shape.BIT_FLIPS);
    }
    if (damage.shape() == Damage.Shape.BIT_FLIPS) {
      // No cache hides this kind from the next read.
      caches.forEach(FaultyMemory::wipe);
    }
  }

  public void loseFile(String name) {
    files.remove(name);
    syncedFiles.remove(name);
  }

  /** Files that are deleted and still take up space, since a process has them open. */
  public long deletedButOpen() {
    return open.stream().distinct().filter(inode -> !files.containsValue(inode)).count();
  }

  /** How the operation that is about to happen fails, if it does. */
  Optional<DiskError> errorFor(String operation, String name) {
    Optional<DiskError> planned = Optional.ofNullable(nextError);
    nextError = null;
    if (world.chance().percent(errorPercent)) {
      return Optional.of(world.chance().oneIn(2) ? DiskError.REFUSAL : DiskError.HALF_DONE);
    }
    return operation.equals("read") && unreadable.contains(name)
        ? Optional.of(DiskError.REFUSAL)
        : planned;
  }

  /** For a watcher: fails the operation that it is being told of. */
  public void failNext(DiskError error) {
    nextError = error;
  }

  /** Until the drive is mended, when the file turns out to be sound. */
  public void failReadsOf(String name) {
    unreadable.add(name);
  }

  /** Makes that share of all operations fail. */
  public void failOperations(int percent) {
    errorPercent = percent;
  }

  public long freeBytes() {
    return freeBytes;
  }

  public void leaveRoomFor(long bytes) {
    freeBytes = bytes;
  }

  /** As a user's quota does, which doesn't show in the free space. */
  public void allowOnly(long bytes) {
    freeBytes = bytes;
    hasQuota = true;
  }

  public void mend() {
    errorPercent = 0;
    slowBy(1);
    unreadable.clear();
    freeBytes = ROOMY_BYTES;
    hasQuota = false;
  }
}

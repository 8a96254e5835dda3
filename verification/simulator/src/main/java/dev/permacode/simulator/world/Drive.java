package dev.permacode.simulator.world;

import dev.permacode.core.env.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** A host's storage. It outlives processes, and keeps only the promises that fsync makes. */
public final class Drive {
  /** A copy of the files, as a backup or a power loss leaves them. */
  public record Image(SortedMap<String, byte[]> files) {
    public static final Image EMPTY = new Image(new TreeMap<>());
  }

  static final long ROOMY_BYTES = 1L << 40;

  final SortedMap<String, Inode> files = new TreeMap<>();

  /** Told of each operation and its file, before it happens. It may kill the process. */
  BiConsumer<String, String> beforeOperation = (operation, name) -> {};

  long freeBytes = ROOMY_BYTES;
  int errorPercent;

  /** The handles of the process that has the drive mounted. */
  final List<Inode> open = new ArrayList<>();

  private final World world;
  private final SortedMap<String, Inode> syncedFiles = new TreeMap<>();
  private final List<Consumer<Map<String, Inode>>> unsyncedChanges = new ArrayList<>();

  public Drive(World world) {
    this.world = world;
  }

  public Disk mount(SimProcess process) {
    open.clear();
    return new MountedDrive(world, this, process);
  }

  public void beforeOperation(BiConsumer<String, String> watcher) {
    beforeOperation = watcher;
  }

  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  void changeDirectory(Consumer<Map<String, Inode>> change) {
    change.accept(files);
    unsyncedChanges.add(change);
  }

  void syncDirectory() {
    unsyncedChanges.forEach(change -> change.accept(syncedFiles));
    unsyncedChanges.clear();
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
    for (Consumer<Map<String, Inode>> change : unsyncedChanges) {
      if (!chance.percent(lossPercent)) {
        change.accept(survivors);
      }
    }
    return image(survivors, inode -> inode.afterPowerLoss(chance));
  }

  private static Image image(SortedMap<String, Inode> inodes, Function<Inode, byte[]> content) {
    SortedMap<String, byte[]> copy = new TreeMap<>();
    inodes.forEach((name, inode) -> copy.put(name, content.apply(inode)));
    return new Image(copy);
  }

  /** Replaces everything. No process may be using the drive. */
  public void restore(Image image) {
    files.clear();
    unsyncedChanges.clear();
    image.files.forEach((name, bytes) -> files.put(name, Inode.holding(bytes)));
    syncedFiles.clear();
    syncedFiles.putAll(files);
  }

  /** Returns false if the file has no bit to flip. */
  public boolean flipBit(String name) {
    Inode inode = files.get(name);
    if (inode == null || inode.size == 0) {
      return false;
    }
    inode.flipBit(world.chance().below(inode.size), world.chance().below(Byte.SIZE));
    return true;
  }

  public void loseFile(String name) {
    files.remove(name);
    syncedFiles.remove(name);
  }

  /** Files that are deleted and still take up space, since a process has them open. */
  public long deletedButOpen() {
    return open.stream().distinct().filter(inode -> !files.containsValue(inode)).count();
  }

  /** Makes that share of all operations fail, and change nothing. */
  public void failOperations(int percent) {
    errorPercent = percent;
  }

  public void leaveRoomFor(long bytes) {
    freeBytes = bytes;
  }

  public void mend() {
    errorPercent = 0;
    freeBytes = ROOMY_BYTES;
  }
}

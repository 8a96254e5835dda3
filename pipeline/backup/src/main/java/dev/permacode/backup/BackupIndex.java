package dev.permacode.backup;

import dev.permacode.records.BackupManifest;
import dev.permacode.records.BackupManifest.Part;
import dev.permacode.records.BackupManifest.PartsFile;
import dev.permacode.records.VersionRecord;
import dev.permacode.store.LocalFile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * All that one manifest and those before it say: the backup's versions, and its parts. It holds
 * only that manifest, and reads the rest a page at a time.
 */
final class BackupIndex {
  final BackupFolder folder;
  final int run;
  final BackupManifest last;

  /** As of the folder's last run, of which there must be one. */
  BackupIndex(BackupFolder folder) {
    this.folder = folder;
    this.run = folder.lastRun();
    this.last = folder.manifest(run);
  }

  BackupManifest manifest(int number) {
    return number == run ? last : folder.manifest(number);
  }

  IntStream runs() {
    return IntStream.rangeClosed(last.firstRun(), run);
  }

  void forEachManifest(Consumer<BackupManifest> each) {
    runs().mapToObj(this::manifest).forEach(each);
  }

  void forEachVersionOf(BackupManifest manifest, Consumer<VersionRecord> each) {
    manifest.versionFiles().forEach(file -> folder.versionsIn(file).forEach(each));
    manifest.versions().forEach(each);
  }

  void forEachPartOf(BackupManifest manifest, Consumer<Part> each) {
    manifest.partsFiles().forEach(file -> folder.partsIn(file).forEach(each));
    manifest.parts().forEach(each);
  }

  /**
   * Requires every file of the backup, and deletes those that can never be part of it: what a run
   * has replaced, and what failed runs have left. Later runs' files stay, since their manifests may
   * be on their way.
   *
   * @return false, having done nothing, if a later run has finished since the folder was listed
   */
  boolean sweep() {
    Set<String> unlisted = new HashSet<>();
    boolean isWhole = runs().allMatch(folder::hasManifest) && hasAllFiles(unlisted);
    List<String> needless =
        folder.names().stream()
            .filter(
                name ->
                    unlisted.contains(name)
                        || isReplacedManifest(name)
                        // A run that was killed may have left an erased value in it.
                        || name.startsWith(LocalFile.TEMPORARY))
            .sorted()
            .toList();
    if (isWhole && needless.isEmpty()) {
      return true;
    } else if (folder.listedAfresh().lastRun() != run) {
      // The manifests that were read may be stalled runs', which took numbers that it had freed.
      return false;
    } else if (!isWhole) {
      throw folder.damaged("some of its files have gone. Use another folder");
    }
    // The manifest's writer may not have lived to make its name durable.
    folder.sync();
    needless.forEach(folder::delete);
    return true;
  }

  private boolean isReplacedManifest(String name) {
    int its = BackupFolder.runOf(name);
    return its > 0 && its < last.firstRun() && !BackupFolder.isListable(name);
  }

  /** Reads the lists only if the files are not those that the last manifest sums up. */
  private boolean hasAllFiles(Set<String> unlisted) {
    List<String> present =
        folder.names().stream()
            .filter(name -> BackupFolder.isListable(name) && BackupFolder.runOf(name) <= run)
            .toList();
    if (present.stream().mapToLong(BackupFolder::digestOf).sum() == last.partsDigest()) {
      return true;
    }
    unlisted.addAll(present);
    return runs().mapToObj(this::manifest).allMatch(manifest -> takeFilesOf(manifest, unlisted));
  }

  private boolean takeFilesOf(BackupManifest manifest, Set<String> names) {
    for (PartsFile file : manifest.partsFiles()) {
      if (!names.remove(file.name()) || !takeParts(folder.partsIn(file), names)) {
        return false;
      }
    }
    return takeParts(manifest.parts(), names)
        && manifest.versionFiles().stream().allMatch(names::remove);
  }

  private static boolean takeParts(List<Part> parts, Set<String> names) {
    return parts.stream().map(Part::name).allMatch(names::remove);
  }
}

package dev.permacode.backup;

import dev.permacode.core.env.Scheduler;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.BackupManifest.Part;
import dev.permacode.records.BackupManifest.PartsFile;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredSpec;
import dev.permacode.records.VersionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A run's manifest while the run writes its files. It keeps only their names. */
final class ManifestDraft {
  private static final int BYTES_PER_ENTRY = 50;

  final int run;
  final BackupSizes sizes;
  final PagedList<VersionRecord, String> versions;
  final PagedList<Part, PartsFile> parts;

  private final BackupFolder folder;
  private final List<String> written = new ArrayList<>();
  private long namesDigest;
  private int firstRun;
  private boolean inherits;
  private long bytes;

  ManifestDraft(
      BackupFolder folder,
      int run,
      Optional<BackupManifest> last,
      BackupSizes sizes,
      Scheduler random) {
    this.sizes = sizes;
    this.folder = folder;
    this.run = run;
    this.namesDigest = last.map(BackupManifest::partsDigest).orElse(0L);
    this.firstRun = last.map(BackupManifest::firstRun).orElse(run);
    this.versions =
        new PagedList<>(
            VersionRecord::weight,
            sizes.versionsPageBytes(),
            page -> noteWritten(folder.addVersions(run, random, page)));
    this.parts =
        new PagedList<>(
            ManifestDraft::weightOf,
            sizes.partsPageBytes(),
            page -> {
              PartsFile file = folder.addParts(run, random, page);
              noteWritten(file.name());
              return file;
            });
  }

  static long weightOf(Part part) {
    return BYTES_PER_ENTRY * (1L + part.blocks().size());
  }

  private String noteWritten(String file) {
    written.add(file);
    namesDigest += BackupFolder.digestOf(file);
    return file;
  }

  /** For a part that this run has written. */
  void addNew(Part part) {
    noteWritten(part.name());
    bytes += part.blocks().stream().mapToLong(BackupManifest.Block::length).sum();
    parts.add(part);
  }

  /** From now on it lists all that the backup has, in place of the manifests before it. */
  void replaceEarlierManifests() {
    firstRun = run;
    inherits = true;
  }

  /** For an earlier run's file that the backup will do without. */
  void drop(String file) {
    namesDigest -= BackupFolder.digestOf(file);
  }

  /** Of the strings that this run has written. */
  long bytes() {
    return bytes;
  }

  void publish(StoredSpec spec, RuleRecord rules, StoredHead head, long[] shardDigests) {
    List<VersionRecord> ownVersions = versions.finish();
    List<Part> ownParts = parts.finish();
    folder.requireWritten(run, written);
    folder.addManifest(
        run,
        new BackupManifest(
            spec,
            rules,
            head,
            ownVersions,
            shardDigests,
            ownParts,
            namesDigest,
            firstRun,
            versions.files(),
            parts.files(),
            inherits));
  }
}

package dev.permacode.backup;

import dev.permacode.backup.Carrier.Rewrite;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.BackupManifest.Part;
import dev.permacode.records.BackupManifest.PartsFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/**
 * After an erasure, lists all that a backup has in the next manifest, which then replaces those
 * before it. Only the parts with an erased string are written again, and the pages that list them.
 * So the erased bytes and their keys both go, and every other file stays.
 *
 * <p>The last page of each list is opened again too, or each such run would leave a small one.
 */
final class Inheritance {
  private static final long PAGES_AT_ONCE = 4;

  private final BackupIndex backup;
  private final NewlyErased erased;
  private final Carrier carrier;
  private final ManifestDraft draft;

  /** They wait, so that those with erased strings are rewritten side by side. */
  private final List<Rewrite> waiting = new ArrayList<>();

  private long waitingWeight;
  private Optional<String> lastVersionsFile = Optional.empty();
  private Optional<PartsFile> lastPartsFile = Optional.empty();

  private Inheritance(
      BackupIndex backup, NewlyErased erased, Carrier carrier, ManifestDraft draft) {
    this.backup = backup;
    this.erased = erased;
    this.carrier = carrier;
    this.draft = draft;
  }

  static void pass(BackupIndex backup, NewlyErased erased, Carrier carrier, ManifestDraft draft) {
    new Inheritance(backup, erased, carrier, draft).pass();
  }

  private void pass() {
    draft.replaceEarlierManifests();
    backup.forEachManifest(
        manifest -> {
          backup.forEachVersionOf(manifest, erased::add);
          lastVersionsFile = lastOf(manifest.versionFiles()).or(() -> lastVersionsFile);
          lastPartsFile = lastOf(manifest.partsFiles()).or(() -> lastPartsFile);
        });
    backup.forEachManifest(
        manifest -> {
          passVersions(manifest);
          passParts(manifest);
        });
    passWaiting();
    if (!erased.addsUp()) {
      throw backup.folder.damaged("its parts are not those of its versions. Use another folder");
    }
  }

  private static <T> Optional<T> lastOf(List<T> files) {
    return files.reversed().stream().findFirst();
  }

  private void passVersions(BackupManifest manifest) {
    for (String file : manifest.versionFiles()) {
      if (lastVersionsFile.equals(Optional.of(file))) {
        draft.drop(file);
        backup.folder.versionsIn(file).forEach(draft.versions::add);
      } else {
        draft.versions.addFile(file);
      }
    }
    manifest.versions().forEach(draft.versions::add);
  }

  private void passParts(BackupManifest manifest) {
    for (PartsFile file : manifest.partsFiles()) {
      List<Rewrite> page = backup.folder.partsIn(file).stream().map(erased::in).toList();
      if (page.stream().anyMatch(Rewrite::isNeeded) || lastPartsFile.equals(Optional.of(file))) {
        draft.drop(file.name());
        page.forEach(this::pass);
      } else {
        passWaiting();
        draft.parts.addFile(file);
      }
    }
    manifest.parts().stream().map(erased::in).forEach(this::pass);
  }

  private void pass(Rewrite part) {
    waiting.add(part);
    waitingWeight += ManifestDraft.weightOf(part.part());
    if (waitingWeight > PAGES_AT_ONCE * draft.sizes.partsPageBytes()) {
      passWaiting();
    }
  }

  private void passWaiting() {
    List<Rewrite> needed = waiting.stream().filter(Rewrite::isNeeded).toList();
    Iterator<Part> replacements =
        (needed.isEmpty() ? List.<Part>of() : carrier.rewrite(draft.run, needed)).iterator();
    for (Rewrite each : waiting) {
      if (each.isNeeded()) {
        draft.drop(each.part().name());
        draft.addNew(replacements.next());
      } else {
        draft.parts.add(each.part());
      }
    }
    waiting.clear();
    waitingWeight = 0;
  }
}

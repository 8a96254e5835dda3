package dev.permacode.pipeline.folders.input;

import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.manifest.Revision;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Refuses a folder whose manifests are not those that its log calls for. */
final class AgainstTheLog {
  private AgainstTheLog() {}

  static void check(OutputFolder folder, OutputFolder.Head head, List<Manifest> manifests)
      throws IOException {
    // The parts of one load may be gathered so.
    if (manifests.stream().allMatch(each -> each.job().parts() == 1) && folder.isMerged(head)) {
      throw Outputs.incomplete(
          folder.location(),
          "two outputs were copied into it, and one's files have replaced the other's (give each a folder of its own)");
    }
    Set<String> lacking = new TreeSet<>(head.entry().manifests().keySet());
    lacking.addAll(head.state().lostManifests().keySet());
    for (Manifest manifest : manifests) {
      if (manifest.place() instanceof Manifest.Revised) {
        lacking.removeIf(name -> answersFor(manifest, ManifestName.parse(name)));
      }
    }
    if (!lacking.isEmpty()) {
      throw Outputs.incomplete(
          folder.location(),
          manifests.isEmpty()
              ? "its manifests have gone"
              : "its log names " + lacking.iterator().next() + ", which is missing");
    }
    checkNoneReplaced(folder, head, manifests);
  }

  /** A copy that deletes nothing, as {@code rsync} makes, keeps the files of every revision. */
  private static void checkNoneReplaced(
      OutputFolder folder, OutputFolder.Head head, List<Manifest> manifests) {
    Map<String, Long> latest = new HashMap<>();
    List<Manifest> revised =
        manifests.stream().filter(each -> each.place() instanceof Manifest.Revised).toList();
    for (Manifest manifest : revised) {
      Revision revision = manifest.revised().revision();
      latest.merge(revision.id(), revision.number(), Math::max);
    }
    boolean isMixed = Set.copyOf(latest.values()).size() > 1;
    long floor = isMixed ? head.state().floor() : 0;
    for (Manifest manifest : manifests) {
      boolean isReplaced =
          manifest.place() instanceof Manifest.Revised place
              ? place.revision().number()
                  < Math.max(floor, latest.getOrDefault(place.revision().id(), 0L))
              : true;
      if (isReplaced && !manifest.files().isEmpty()) {
        throw Outputs.incomplete(
            folder.location(),
            "%s is still there, although %s has been replaced or adopted (a copy must delete what its source has deleted)"
                .formatted(manifest.files().firstKey(), manifest.job()));
      }
    }
  }

  /** The other parts of a DIR's load may lie in other PATHs, where {@link Parts} looks for them. */
  private static boolean answersFor(Manifest found, @Nullable ManifestName wanted) {
    ManifestName own = found.name(false);
    return wanted != null
        && wanted.idDigest().equals(own.idDigest())
        && wanted.revision() == own.revision()
        && wanted.part().count() == own.part().count()
        && (wanted.part().equals(own.part()) || found.revised().below().isEmpty());
  }
}

package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.OVERWRITE;

import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import java.io.IOException;
import java.util.Optional;

/**
 * What a run must be like to take the place of one manifest in a folder: to replace one of a lower
 * revision, or to add to one of its own. {@link FolderChange} chooses the manifests.
 */
final class ManifestRules {
  private final OutputRequest request;
  private final Destinations destinations;
  private final Destinations.Folder target;
  private final OutputFolder folder;
  private final LogEntry.State state;
  private final RevisionAdvice advice;
  private final LogWriter writer;

  ManifestRules(
      OutputRequest request,
      Destinations destinations,
      Destinations.Folder target,
      LogEntry.State state,
      RevisionAdvice advice,
      LogWriter writer) {
    this.request = request;
    this.destinations = destinations;
    this.target = target;
    this.state = state;
    this.advice = advice;
    this.writer = writer;
    folder = target.folder();
  }

  /** A revision is easily given to the wrong folder, or without {@code --append}. */
  void checkMayReplace(Manifest other) {
    if (other.files().isEmpty()) {
      return;
    }
    String id = other.revised().revision().id();
    Job job = other.job();
    String loss =
        "This would remove %s from %s, which %s wrote"
            .formatted(FolderChange.describe(other.files().keySet()), folder, job);
    if ((request.sumsUp() || Job.sumsUp(job.command())) && !job.worksLike(destinations.job())) {
      needOverwrite(loss + (job.command().equals(request.command()) ? " with other options" : ""));
    } else if (!job.command().equals(request.command())
        || (!request.sumsUp()
            && !job.dictionaryIdentity().equals(destinations.job().dictionaryIdentity()))) {
      needOverwrite(loss);
    } else if (job.makesBitmaps()
        && !job.id().equals(destinations.job().id())
        && !target.files().isEmpty()
        && target.files().keySet().stream()
            .filter(name -> BitmapFormat.of(name) != null)
            .noneMatch(name -> other.files().containsKey(name))) {
      // They may be meant as an addition. A table's names don't tell its groups.
      needOverwrite(loss + " from other PATHs");
    } else if (!id.equals(request.revision().id()) && !state.owner().equals(Optional.of(id))) {
      needOverwrite(
          loss + (request.sumsUp() ? "" : ". To restate only one id's files, give --append"));
    } else if (!target.below().isEmpty() && !target.isWrittenTo()) {
      needOverwrite(loss + ", and has no file for that folder");
    }
  }

  void needOverwrite(String loss) {
    if (!request.has(OVERWRITE)) {
      throw Refusal.of(loss + ". Choose another --out, or if that is meant, add --overwrite.");
    }
  }

  void checkOnlyAddsTo(Manifest own) throws IOException {
    if (request.sumsUp()) {
      throw advice.outranked(request.revision().number());
    } else if (own.job().command().equals(Forgetting.COMMAND)) {
      return;
    } else if (own.job().parts() != request.part().count()) {
      throw advice.needsRevision(
          "%s holds %s, with another number of parts".formatted(folder, own.job()));
    } else if (!own.job().worksLike(destinations.job())) {
      throw advice.needsRevision(
          "%s holds %s, which had another command, dictionary or options"
              .formatted(folder, own.job()));
    }
    writer.forEach(own.files().keySet(), name -> checkHasInputOf(own, name));
  }

  private void checkHasInputOf(Manifest own, String name) throws IOException {
    Manifest.Input then = own.inputOf(name).orElse(null);
    Manifest.Input now = destinations.inputOf(target, name);
    if (then == null
        || now == null
        || then.whole() != now.whole()
        || !then.fingerprint().equals(now.fingerprint())) {
      // Before revisions, the fingerprints of decode and mark included their PATHs.
      boolean isComparable =
          then != null && (own.job().options().isPresent() || own.job().encodes());
      throw advice.needsRevision(
          "%s is from an earlier run, %s"
              .formatted(
                  folder.location().resolve(name),
                  isComparable
                      ? "and this one lacks its input, byte for byte, or reads it otherwise"
                          + versionOf(own)
                      : "which kept no record of its input that this one can compare"));
    }
  }

  /** Misses depend on it. */
  private static String versionOf(Manifest own) {
    NamedMark origin = own.origin();
    return origin == null || own.job().isLoad() || !own.job().encodes()
        ? ""
        : " (with --missing null, a retry needs --version %d)".formatted(origin.mark().version());
  }
}

package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.APPEND;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.folders.input.Floors;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import java.io.IOException;

/** Refusals of a run's revision in one folder, each with the way on. */
record RevisionAdvice(
    OutputRequest request, OutputFolder top, OutputFolder folder, OutputFolder.Head head) {
  PermacodeException closed(Floors.Above closed) {
    long next = Math.max(closed.state().floor(), Math.max(head.state().floor(), revision() + 1));
    String reopen = "permacode forget %s --reopen %d".formatted(closed.folder(), next);
    return refusalOfRevision(
        "%s was deleted and forgotten, and this may be a retry that would fill it again. "
                .formatted(closed.folder())
            + (request.sumsUp()
                ? "If that is meant, first run: " + reopen
                : "If these rows belong there, choose a revision above all that it had, such as %d. Run: %s (and then give --revision %d)."
                    .formatted(next, reopen, next)));
  }

  PermacodeException belowFloorOf(Floors.Above above) {
    long floor = above.state().floor();
    return refusalOfRevision(
        "%s has been restated or forgotten, with all below it: it is at revision %d, and this is revision %d."
                .formatted(above.folder(), floor, revision())
            + " If these rows belong there, give --revision %d.".formatted(floor));
  }

  PermacodeException outranked(long other) throws IOException {
    if (request.sumsUp()) {
      return Refusal.overtaken(folder);
    }
    // Readers will wait for a new id, and no other ends that.
    boolean isNew = request.has(APPEND) && !top.hasEverHad(request.revision().idDigest());
    return refusalOfRevision(
        "%s has been restated or forgotten: it is at revision %d, and this is revision %d."
                .formatted(folder, other, revision())
            + " To add late files, give --append, %s --id and --revision %d."
                .formatted(isNew ? "the same" : "a new", other)
            + " To replace %s in --out, give --revision %d."
                .formatted(request.has(APPEND) ? "this id's files" : "everything", nextRevision()));
  }

  PermacodeException ofAnotherId(String id) throws IOException {
    return needsRevision(
        "%s holds revision %d of %s"
            .formatted(folder, revision(), id.isEmpty() ? "a run with no id" : "--id " + id));
  }

  PermacodeException needsRevision(String cause) throws IOException {
    return Refusal.of(
        "%s. If these are more rows, give --append and a new --id. To replace what is there, give"
                .formatted(cause)
            + " --revision %d.".formatted(nextRevision()));
  }

  long nextRevision() throws IOException {
    String id = request.has(APPEND) ? request.revision().idDigest() : "";
    return 1 + Math.max(revision(), FolderChange.highestRevision(folder, head, id));
  }

  private long revision() {
    return request.revision().number();
  }

  /** A partition's inputs may also be left out. */
  private PermacodeException refusalOfRevision(String message) {
    return folder.equals(top) ? Refusal.ofRevision(message) : Refusal.of(message);
  }
}

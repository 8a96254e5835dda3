package dev.permacode.pipeline.folders.output;

import static dev.permacode.pipeline.folders.output.OutputRequest.Option.APPEND;

import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.folders.input.Floors;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import java.io.IOException;
import java.util.List;

/** Tells whether readers of a folder must wait for the rows of a run that it refuses. */
record Gap(OutputFolder top, OutputRequest request, List<InputFile> inputs) {
  /** Whether it is a new hour, and not a straggler, or a slip that must not stop a sound folder. */
  boolean isLeft() throws IOException {
    if (request.forgets()) {
      return false;
    } else if (request.sumsUp()) {
      return new Floors().closing(top.location(), top.head().state()).isPresent();
    } else if (top.lastNumber() == 0) {
      return isEmpty() || hasANewPartition();
    }
    return !Floors.isSummedUp(top)
        && (request.has(APPEND)
            ? !top.hasEverHad(request.revision().idDigest())
            : top.head().state().isClosed() || isOnlyVisited());
  }

  private boolean isEmpty() throws IOException {
    return top.location().names().stream().allMatch(OutputFolder::isBookkeeping);
  }

  private boolean hasANewPartition() throws IOException {
    Floors floors = new Floors();
    for (String below :
        inputs.stream().map(file -> Manifest.folderOf(file.name())).distinct().toList()) {
      OutputFolder folder = Destinations.folderAt(top.location(), below);
      if (!below.isEmpty()
          && NameOwners.dataIn(folder).isEmpty()
          && floors.closing(folder.location(), folder.head().state()).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Whether it has a log only because a run further up has left a manifest with no files. */
  private boolean isOnlyVisited() throws IOException {
    return isEmpty()
        && top.head().state().owner().isPresent()
        && !top.anyEntry(entry -> !entry.files().isEmpty() || !entry.isOfARun());
  }
}

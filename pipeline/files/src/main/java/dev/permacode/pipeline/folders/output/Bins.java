package dev.permacode.pipeline.folders.output;

import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Deletes files whose names a later entry may use again. A run moves them through a folder of its
 * own, its bin. Whoever carries out a later entry removes that first, so a move that has stalled
 * finds nowhere to go.
 */
record Bins(OutputFolder folder, OutputFolder.Head head, LogWriter writer) {
  /** No other name is used twice, and an object store has no such move. */
  static boolean areFor(OutputFolder folder, LogEntry entry) {
    return folder.location().publishesByRenaming()
        && (entry.state().isSummedUp()
            || Stream.concat(entry.delete().stream(), entry.files().keySet().stream())
                .anyMatch(Destinations::keepsName));
  }

  /** After this, no earlier entry's deletion can take effect. */
  void delete(List<String> names) throws IOException {
    for (Location earlier : folder.binsBefore(head.number())) {
      remove(earlier);
    }
    List<String> data = names.stream().filter(name -> !OutputFolder.isBookkeeping(name)).toList();
    if (!data.isEmpty()) {
      Location bin = folder.bin(head.number(), writer.run);
      try {
        fill(bin, data);
      } catch (IOException e) {
        // Otherwise the entry is done, and the bin may have been removed.
        if (folder.isAt(head)) {
          throw e;
        }
      }
      remove(bin);
    }
    for (String name : names.stream().filter(OutputFolder::isBookkeeping).toList()) {
      folder.location().resolve(name).delete();
    }
  }

  private void fill(Location bin, List<String> names) throws IOException {
    bin.makeLikeParent(Audience.EVERYONE);
    // In this order, so that whoever makes the next entry sees the bin.
    if (folder.isAt(head)) {
      for (int i = 0; i < names.size(); i++) {
        bin.resolve("_" + i).publish(folder.location().resolve(names.get(i)));
      }
    }
  }

  /** Its run may still be filling it, and others may be removing it too. */
  private void remove(Location bin) throws IOException {
    while (true) {
      Set<String> names = bin.names();
      try {
        for (String name : names) {
          // NFS keeps a deleted file in its folder for as long as it is open.
          Location outside = writer.nameDraft(folder);
          outside.publish(bin.resolve(name));
          outside.discard();
        }
        bin.delete();
        return;
      } catch (IOException e) {
        if (!bin.isFolder()) {
          return;
        } else if (bin.names().equals(names)) {
          throw e;
        }
      }
    }
  }
}

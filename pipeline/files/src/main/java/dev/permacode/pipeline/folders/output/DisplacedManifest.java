package dev.permacode.pipeline.folders.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import java.io.IOException;

/** A run's manifest that is not in its place, though its entry has been carried out. */
record DisplacedManifest(
    OutputFolder folder, ManifestName name, Manifest manifest, LogWriter writer) {
  /** Fails unless its entry stands, and a later one has done the same work. */
  void check(OutputFolder.Head own) throws IOException {
    LogEntry entry = own.entry();
    // Bitmaps have no fingerprints to agree in.
    if (!Job.sumsUp(manifest.job().command()) && folder.has(own) && isSuperseded()) {
      return;
    }
    String file =
        Published.lacking(folder, entry, entry.files().keySet()).stream()
            .findFirst()
            .orElse(name.toString());
    throw PermacodeException.invalid(
        folder.location().resolve(file)
            + " was removed or changed while it was being written. Run this again.");
  }

  /** Whether a later entry has published its files from the same inputs. */
  private boolean isSuperseded() throws IOException {
    record Finding(OutputFolder.Head head, boolean holds) {}
    Finding finding;
    do {
      finding =
          writer.look(
              folder,
              head ->
                  new Finding(
                      head,
                      !head.state().lostManifests().containsKey(name.toString())
                          && folder.manifestNames(name.idDigest()).contains(name)
                          && folder.read(name).agreesWith(manifest)));
    } while (!folder.isAt(finding.head));
    return finding.holds;
  }
}

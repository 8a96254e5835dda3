package dev.permacode.pipeline.folders.input;

import dev.permacode.pipeline.dataset.FileRecord;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.store.Location;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A file that a job has put in a folder. */
public record Listed(Location folder, Manifest manifest, String name) implements FileRecord {
  /** Below the DIR that its job was given. */
  String nameInOutput() {
    return manifest.place() instanceof Manifest.Revised place ? place.below() + name : name;
  }

  @Override
  public Map<String, NamedMark> codeColumns() {
    return manifest.codeColumnsOf(name);
  }

  @Override
  public @Nullable NamedMark origin() {
    return manifest.origin();
  }

  @Override
  public @Nullable String checksum() {
    Manifest.Entry entry = manifest.files().get(name);
    return entry == null || entry.content() == null ? null : entry.content().crc32c();
  }

  @Override
  public String refusalIfChanged() {
    return Outputs.changed(folder, name).getMessage();
  }
}

package dev.permacode.pipeline.folders.output;

import dev.permacode.pipeline.dataset.FileRecord;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.FileReplacedException;
import dev.permacode.store.Location;
import dev.permacode.store.ManyFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Tells whether files are the drafts that they were to be. Publishing says nothing of that: it
 * passes over a draft that has gone, and S3 may keep a rival's upload.
 */
final class Published {
  private Published() {}

  /** Those of the entry's files or manifests that are not in their places. */
  static SortedSet<String> lacking(OutputFolder folder, LogEntry entry, Set<String> names)
      throws IOException {
    return lacking(folder.location(), names, entry.checksums().orElse(Map.of()));
  }

  static SortedSet<String> lacking(OutputFolder folder, Manifest manifest) throws IOException {
    return lacking(folder.location(), manifest.files().keySet(), checksumsIn(manifest));
  }

  static boolean has(OutputFolder folder, String name, byte[] bytes) throws IOException {
    return lacking(folder.location(), Set.of(name), Map.of(name, checksumOf(bytes))).isEmpty();
  }

  private static SortedSet<String> lacking(
      Location folder, Set<String> names, Map<String, String> checksums) throws IOException {
    SortedSet<String> lacking = absent(folder, names);
    ManyFiles.ask(
            names.stream().filter(checksums::containsKey).toList(),
            name -> checksumOf(folder.resolve(name)))
        .forEach(
            (name, found) -> {
              if (!found.equals(checksums.get(name))) {
                lacking.add(name);
              }
            });
    return lacking;
  }

  static SortedSet<String> absent(Location folder, Set<String> names) throws IOException {
    SortedSet<String> absent = new TreeSet<>(names);
    absent.removeAll(folder.statuses(names).keySet());
    if (!absent.isEmpty()) {
      // NFS may go on saying that a name is absent, but its listings are fresh.
      absent.removeAll(folder.names());
    }
    return absent;
  }

  static Map<String, String> checksumsIn(Manifest manifest) {
    Map<String, String> checksums = new HashMap<>();
    manifest
        .files()
        .forEach(
            (name, entry) -> {
              if (entry.content() != null) {
                checksums.put(name, entry.content().crc32c());
              }
            });
    return checksums;
  }

  static String checksumOf(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return FileRecord.checksumText(checksum);
  }

  /** Empty if the file has gone. */
  private static String checksumOf(Location file) throws IOException {
    CRC32C checksum = new CRC32C();
    try (InputStream in = new CheckedInputStream(Channels.newInputStream(file.open()), checksum)) {
      in.transferTo(OutputStream.nullOutputStream());
    } catch (NoSuchFileException | FileReplacedException gone) {
      return "";
    }
    return FileRecord.checksumText(checksum);
  }
}

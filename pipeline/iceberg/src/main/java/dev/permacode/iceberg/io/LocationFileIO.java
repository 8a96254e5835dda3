package dev.permacode.iceberg.io;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestListFile;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.StorageCredential;
import org.apache.iceberg.io.SupportsStorageCredentials;

/**
 * One table's files, on local disks or in S3. Each load of a table makes a new one, with the keys
 * that its catalog has just vended.
 *
 * <p>A file that is opened by its entry in the metadata is refused unless it agrees with that
 * entry. The library opens manifests so, whether it scans them or copies them for a commit.
 *
 * <p>{@link #newOutputFile} holds a file in memory until it is closed, which suits metadata. Data
 * files are read and written through {@link #locate}.
 */
public final class LocationFileIO implements FileIO, SupportsStorageCredentials {
  private static final long serialVersionUID = 1L;
  private static final Pattern WITH_A_PASSWORD = Pattern.compile("\\w+://[^/:]*:(?!\\d+/).*@");

  private final Map<String, String> settings;
  private volatile List<StorageCredential> vended = List.of();

  public LocationFileIO(Map<String, String> settings) {
    this.settings = Map.copyOf(settings);
  }

  /** Iceberg's paths are not URIs: nothing in them is decoded. */
  public Location locate(String path) {
    refusePasswordIn(path, "A table's path or its catalog's warehouse");
    String url = withPlainScheme(path);
    if (url.startsWith(Locations.S3)) {
      return inS3(url);
    }
    return onDisk(path)
        .orElseThrow(
            () ->
                PermacodeException.invalid(
                    "A table has the path %s. Only absolute local paths, file:/, s3:// and s3a:// can be used."
                        .formatted(path)));
  }

  static Optional<LocalFile> onDisk(String path) {
    return Optional.of(path.replaceFirst("^file:(//(localhost)?)?/(?!/)", "/"))
        .filter(local -> local.startsWith("/"))
        .map(local -> new LocalFile(Path.of(local)));
  }

  /** Any later error would quote the address. */
  static void refusePasswordIn(String address, String what) {
    if (WITH_A_PASSWORD.matcher(address).lookingAt()) {
      throw PermacodeException.invalid(
          what
              + " has a password before its host. Give keys as s3.access-key-id and s3.secret-access-key.");
    }
  }

  private Location inS3(String url) {
    Map<String, String> keys =
        vended.stream()
            .filter(each -> url.startsWith(withPlainScheme(each.prefix())))
            .max(Comparator.comparingInt(each -> withPlainScheme(each.prefix()).length()))
            .map(StorageCredential::config)
            .orElse(Map.of());
    Location location = S3Access.of(settings, keys).store().at(url);
    // A location drops empty names, so other engines would look for the file under another key.
    if (!location.toString().equals(url)) {
      throw PermacodeException.invalid(
          "A table has the path %s. A key with an empty name, . or .. in it can't be used."
              .formatted(url));
    }
    return location;
  }

  private static String withPlainScheme(String path) {
    return path.replaceFirst("^s3[an](?=:|$)", "s3");
  }

  @Override
  public InputFile newInputFile(String path) {
    return new LocationInputFile(path, locate(path));
  }

  /** Opening it fails unless it has that length. */
  @Override
  public InputFile newInputFile(String path, long length) {
    return new LocationInputFile(path, locate(path), length);
  }

  @Override
  public InputFile newInputFile(ManifestListFile list) {
    InputFile file = FileIO.super.newInputFile(list);
    var _ = AvroBlocks.rowsIn(file);
    return file;
  }

  @Override
  public InputFile newInputFile(ManifestFile manifest) {
    InputFile file = FileIO.super.newInputFile(manifest);
    long entries = AvroBlocks.rowsIn(file);
    Integer added = manifest.addedFilesCount();
    Integer existing = manifest.existingFilesCount();
    Integer deleted = manifest.deletedFilesCount();
    if (added != null && existing != null && deleted != null) {
      Damage.checkRows(manifest.path(), entries, (long) added + existing + deleted);
    }
    return file;
  }

  /** The other formats have a footer, and their readers miss no row without failing. */
  @Override
  public InputFile newInputFile(DeleteFile deletes) {
    InputFile file = FileIO.super.newInputFile(deletes);
    if (deletes.format() == FileFormat.AVRO) {
      Damage.checkRows(deletes.location(), AvroBlocks.rowsIn(file), deletes.recordCount());
    }
    return file;
  }

  @Override
  public OutputFile newOutputFile(String path) {
    return new LocationOutputFile(path, locate(path));
  }

  @Override
  public void deleteFile(String path) {
    try {
      locate(path).delete();
    } catch (IOException e) {
      throw unchecked(e);
    }
  }

  @Override
  public Map<String, String> properties() {
    return settings;
  }

  @Override
  public void setCredentials(List<StorageCredential> credentials) {
    vended = List.copyOf(credentials);
  }

  @Override
  public List<StorageCredential> credentials() {
    return vended;
  }

  /** Iceberg tells a file that has gone from other failures by the exception's type. */
  static RuntimeException unchecked(IOException failure) {
    return failure instanceof NoSuchFileException
        ? new NotFoundException(failure, "%s", FileErrors.reason(failure))
        : new UncheckedIOException(FileErrors.reason(failure), failure);
  }

  /** The folders to flush once this file has been made, along with any that it needs. */
  public static List<Location> foldersThatGain(Location file) throws IOException {
    List<Location> folders = new ArrayList<>();
    for (Location above = file.parent(); above instanceof LocalFile; above = above.parent()) {
      folders.add(above);
      if (above.isFolder()) {
        break;
      }
    }
    return folders;
  }
}

package dev.permacode.pipeline.files;

import dev.permacode.pipeline.support.Folders;
import dev.permacode.pipeline.support.Json;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What one job wrote into a folder. It is written last, so it also says that the job finished.
 *
 * @param files each file's size in bytes, by its name relative to the folder
 * @param codeColumns those of its tables, whether this job added them or found them in its input
 */
record Manifest(Job job, long version, Map<String, Long> files, List<CodeColumn> codeColumns) {
  private static final String PREFIX = "_permacode-";
  private static final String SUFFIX = ".json";

  static boolean isManifest(Path file) {
    String name = String.valueOf(file.getFileName());
    return name.startsWith(PREFIX) && name.endsWith(SUFFIX);
  }

  static List<Manifest> allIn(Path folder) throws IOException {
    List<Manifest> manifests = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, Manifest::isManifest)) {
      for (Path file : files) {
        manifests.add(Json.read(file, Manifest.class));
      }
    }
    return manifests;
  }

  static Path fileOf(Job job, Path folder) {
    return folder.resolve(PREFIX + job.key() + SUFFIX);
  }

  void writeTo(Path folder, Path draft) throws IOException {
    Folders.replace(fileOf(job, folder), Json.stored(this), draft);
  }
}

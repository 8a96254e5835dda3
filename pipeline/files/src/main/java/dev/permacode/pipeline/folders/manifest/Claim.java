package dev.permacode.pipeline.folders.manifest;

import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.support.Json;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What an unfinished run left in its DIR, in the releases before revisions. It is only read.
 *
 * @param files the names that it writes. With none, it stands for the whole folder.
 * @param removes the names that it deletes
 */
public record Claim(
    Job job,
    String run,
    List<String> files,
    Optional<Set<String>> removes,
    Optional<Boolean> failed,
    Optional<Sought> sought) {
  static final String PREFIX = ".permacode-";
  private static final String ENDING = ".claim";
  private static final int FORMAT = 1;

  /**
   * The PATHs of a failed job with no id.
   *
   * @param absent the real paths of those that held nothing
   * @param passedOver whether a job has since finished without them. Its rows are then missed only
   *     once one of them holds something.
   */
  public record Sought(Set<String> absent, boolean passedOver) {}

  public static boolean isClaim(String name) {
    return name.startsWith(PREFIX) && name.endsWith(ENDING);
  }

  static Claim parse(Location file, byte[] text) {
    Claim claim = Json.parse(file.toString(), text, FORMAT, Claim.class);
    // Its drafts are deleted by these names.
    if (!file.name().equals(claim.fileName()) || !claim.changes().allMatch(Manifest::isBelow)) {
      throw Json.damaged(file.toString());
    }
    return claim;
  }

  public String fileName() {
    return PREFIX + run + ENDING;
  }

  public Stream<String> changes() {
    return Stream.concat(files.stream(), removes.orElse(Set.of()).stream());
  }

  /** Deletes its run's drafts, and then it. */
  public void deleteFrom(Location folder) throws IOException {
    for (int file = 0; file < files.size(); file++) {
      folder.resolve(Manifest.folderOf(files.get(file)) + draftOf(file)).delete();
    }
    for (String kind : List.of("manifest", "invalid", "amendment")) {
      folder.resolve(draftOf(kind)).delete();
    }
    folder.resolve(fileName()).delete();
  }

  private String draftOf(Object file) {
    return PREFIX + run + "-" + file + ".tmp";
  }
}

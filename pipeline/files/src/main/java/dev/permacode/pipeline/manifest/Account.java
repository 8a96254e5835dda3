package dev.permacode.pipeline.manifest;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a job says of its files in a folder: a claim while it runs, and then a manifest. */
public sealed interface Account permits Claim, Manifest {
  Job job();

  Standing standing();

  /** Relative to the folder. */
  Collection<String> names();

  /** As far as it tells. */
  default Stream<String> namesEverHad() {
    return names().stream();
  }

  /** The digests of the inputs of an unfinished job with no id, if it is known by those. */
  Set<String> soughtInputs();

  /** The digests of the places where such a job had more to read than it could name. */
  Set<String> stagedPaths();

  /** What the file is made from, if that is known. */
  Optional<Manifest.Input> inputOf(String name);

  /** The file's columns of codes. */
  Map<String, Origin> codeColumnsOf(String name);

  /** Of the codes that the job itself gave out or summed up, if it did and that is known. */
  @Nullable Origin origin();

  /** Whether it is a load that its user has named, and may retry by that name. */
  default boolean hasGivenId() {
    return job().isLoad() && !job().id().isEmpty() && job().id().equals(standing().name());
  }

  /** What comes before the last part of a file's name: {@code day=1/}, or nothing. */
  static String folderOf(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }
}

package dev.permacode.pipeline.manifest;

import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a job says of its files in a folder: a claim while it runs, and then a manifest. */
public sealed interface Account permits Claim, Manifest {
  Job job();

  /** Relative to the folder. */
  Collection<String> names();

  /** The file's columns of codes. */
  Map<String, Origin> codeColumnsOf(String name);

  /** Of the codes that the job itself gave out or summed up, if it did and that is known. */
  @Nullable Origin origin();
}

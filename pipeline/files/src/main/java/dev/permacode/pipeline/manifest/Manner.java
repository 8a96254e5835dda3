package dev.permacode.pipeline.manifest;

import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;

/**
 * How a load makes its files from their inputs. The same bytes give other rows with other options,
 * so only this tells a correction from a late run of what it corrected.
 *
 * @param options a digest of those that can change a file
 * @param corrected the same, of the runs that had these inputs before it
 */
public record Manner(String options, Set<String> corrected) {
  public Manner {
    corrected = new TreeSet<>(corrected);
  }

  /** For a run that takes the place of those. */
  public Manner after(Collection<Manner> earlier) {
    Set<String> all = new TreeSet<>(corrected);
    for (Manner other : earlier) {
      all.add(other.options);
      all.addAll(other.corrected);
    }
    all.remove(options);
    return new Manner(options, all);
  }

  /** The same, of unfinished runs. One that was to correct this may still be retried. */
  public Manner afterUnfinished(Collection<Claim> runs) {
    return after(
        runs.stream()
            .flatMap(run -> run.standing().manner().stream())
            .filter(other -> !other.hasCorrected(this))
            .toList());
  }

  public boolean isLike(Manner other) {
    return options.equals(other.options);
  }

  public boolean hasCorrected(Manner other) {
    return corrected.contains(other.options);
  }
}

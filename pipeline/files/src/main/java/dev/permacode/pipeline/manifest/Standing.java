package dev.permacode.pipeline.manifest;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Where a job stands in the order of its folder. Its first run settles that, and the others inherit
 * it. Versions can't tell, as a load that failed commits when it is retried, after its successors.
 *
 * @param name the id that a load was given, or else a random one
 * @param follows the names of the jobs that had begun, and not finished, when this one began
 * @param restates whether it takes the place of all earlier jobs in the folders that it writes to
 * @param version that its first run to finish had, or 0. Each replay with no id commits another.
 * @param outgrown for each load whose files it made again among more, a digest of their names. For
 *     a restatement that had read none of them, its shape and a digest of its stamps.
 * @param manner a load's, which each of its runs has for itself
 * @param shape a digest of the names and sizes of the files that a load has listed. It outlasts
 *     their being fetched again to another folder.
 */
public record Standing(
    String name,
    Set<String> follows,
    boolean restates,
    long version,
    Optional<Set<String>> outgrown,
    Optional<Manner> manner,
    Optional<String> shape) {
  public Standing {
    follows = new TreeSet<>(follows);
    outgrown = Optional.of(new TreeSet<>(outgrown.orElse(Set.of())));
  }

  /** Of a job of which nothing more is known. */
  public static Standing of(Job job) {
    return after(List.of(), job.id(), false);
  }

  /** Of a job that begins beside these claims. */
  public static Standing after(Collection<Claim> unfinished, String name, boolean restates) {
    Set<String> follows = new TreeSet<>();
    unfinished.forEach(claim -> follows.add(claim.standing().name()));
    follows.remove("");
    return new Standing(
        name, follows, restates, 0, Optional.empty(), Optional.empty(), Optional.empty());
  }

  /** A retry stands where the first of its job's unfinished runs did. */
  public Standing asRetryOf(List<Claim> runs) {
    List<Standing> all = runs.stream().map(Claim::standing).toList();
    return all.stream()
        .filter(one -> all.stream().noneMatch(one::comesAfterAnother))
        .min(Comparator.comparingInt(one -> one.follows.size()))
        .map(first -> first.restating(restates).in(manner).shaped(shape))
        .orElse(this);
  }

  private boolean comesAfterAnother(Standing other) {
    return !name.equals(other.name) && comesAfter(other);
  }

  public boolean comesAfter(Standing other) {
    return follows.contains(other.name);
  }

  public Standing restating(boolean now) {
    return new Standing(name, follows, now, version, outgrown, manner, shape);
  }

  public Standing in(Optional<Manner> other) {
    return new Standing(name, follows, restates, version, outgrown, other, shape);
  }

  public Standing shaped(Optional<String> other) {
    return new Standing(name, follows, restates, version, outgrown, manner, other);
  }

  public boolean hasShapeOf(Standing other) {
    return shape.isPresent() && shape.equals(other.shape);
  }

  /** Whether it was to replace what that job, then unfinished, had for its folders. */
  public boolean overtakes(Standing other) {
    return restates && comesAfter(other);
  }

  public Standing finishedAt(long committed) {
    return version == 0
        ? new Standing(name, follows, restates, committed, outgrown, manner, shape)
        : this;
  }

  /** For a job that makes all of that one's files again, and has these. */
  public Standing repeating(Account earlier, Collection<String> own) {
    Set<String> theirs = new TreeSet<>(earlier.standing().outgrown.orElseThrow());
    if (!earlier.names().isEmpty() && earlier.names().size() < own.size()) {
      theirs.add(digestOf(earlier.names()));
    }
    return outgrowing(theirs);
  }

  /** For a job that has added to the files which that run had only listed. */
  public Standing addingTo(Claim unread) {
    Set<String> theirs = new TreeSet<>(unread.standing().shape.stream().toList());
    if (!unread.attempt().stamps().isEmpty()) {
      theirs.add(digestOf(unread.attempt().stamps()));
    }
    return outgrowing(theirs);
  }

  private Standing outgrowing(Set<String> digests) {
    Set<String> all = new TreeSet<>(outgrown.orElseThrow());
    all.addAll(digests);
    return new Standing(name, follows, restates, version, Optional.of(all), manner, shape);
  }

  /** Whether it has added to a load's files that had those names, or that one's shape. */
  public boolean hasOutgrown(Collection<String> names, Standing other) {
    Set<String> all = outgrown.orElseThrow();
    return all.contains(digestOf(names)) || other.shape.filter(all::contains).isPresent();
  }

  /** Whether it has added to the very files, unchanged, that this run has found. */
  public boolean hasOutgrown(Attempt run) {
    return outgrown.orElseThrow().contains(digestOf(run.stamps()));
  }

  private static String digestOf(Collection<String> names) {
    return Job.digest(names.stream().sorted().toList());
  }
}

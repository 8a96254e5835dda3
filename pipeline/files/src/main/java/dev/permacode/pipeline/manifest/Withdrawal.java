package dev.permacode.pipeline.manifest;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Says that some or all of a job's files were taken away on purpose, so that a late run of the job
 * doesn't bring them back.
 *
 * @param by who did it, in words
 * @param restated whether other rows have taken their place in their folders
 * @param inputs by the names of those files that had rows. A load with no id is known by them.
 * @param emptyInputs the same, of those that had none
 * @param request of a run that had read nothing, which is known by that; or else empty
 * @param listed the {@linkplain Claim#listed digests} of that run's inputs, if it had listed them
 */
public record Withdrawal(
    String by,
    boolean restated,
    Map<String, Manifest.Input> inputs,
    Map<String, Manifest.Input> emptyInputs,
    String request,
    Set<String> listed) {

  public static Withdrawal restatedBy(Job job) {
    return new Withdrawal(job.toString(), true, Map.of(), Map.of(), "", Set.of());
  }

  public static Withdrawal removedBy(String words) {
    return new Withdrawal(words, false, Map.of(), Map.of(), "", Set.of());
  }

  /** Whether a run with these options may bring the files back. */
  public boolean yieldsTo(boolean overwrites, boolean restates) {
    return overwrites && (restates || !restated);
  }

  Withdrawal of(Map<String, Manifest.Input> files, Map<String, Manifest.Input> empty) {
    return new Withdrawal(
        by, restated, new TreeMap<>(files), new TreeMap<>(empty), request, listed);
  }

  Withdrawal ofUnread(String unreadRequest, Set<String> files) {
    return new Withdrawal(by, restated, inputs, emptyInputs, unreadRequest, new TreeSet<>(files));
  }

  Withdrawal after(@Nullable Withdrawal earlier) {
    if (earlier == null) {
      return this;
    }
    Map<String, Manifest.Input> all = new TreeMap<>(earlier.inputs);
    all.putAll(inputs);
    Map<String, Manifest.Input> empty = new TreeMap<>(earlier.emptyInputs);
    empty.putAll(emptyInputs);
    return (restated || !earlier.restated ? this : earlier)
        .of(all, empty)
        .ofUnread(earlier.request, earlier.listed);
  }
}

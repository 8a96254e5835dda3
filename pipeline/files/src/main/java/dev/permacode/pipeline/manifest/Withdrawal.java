package dev.permacode.pipeline.manifest;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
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
 * @param staged that run's {@link Account#stagedPaths}
 * @param goneFolders those that were deleted whole, where the job has other parts that may have
 *     files for them
 */
public record Withdrawal(
    String by,
    boolean restated,
    Map<String, Manifest.Input> inputs,
    Map<String, Manifest.Input> emptyInputs,
    String request,
    Set<String> listed,
    Set<String> staged,
    Set<String> goneFolders) {

  public static Withdrawal restatedBy(Job job) {
    return new Withdrawal(
        job.toString(), true, Map.of(), Map.of(), "", Set.of(), Set.of(), Set.of());
  }

  public static Withdrawal removedBy(String words) {
    return new Withdrawal(words, false, Map.of(), Map.of(), "", Set.of(), Set.of(), Set.of());
  }

  /** Whether a run with these options may bring the files back. */
  public boolean yieldsTo(boolean overwrites, boolean restates) {
    return overwrites && (restates || !restated);
  }

  Withdrawal of(Map<String, Manifest.Input> files, Map<String, Manifest.Input> empty) {
    return new Withdrawal(
        by,
        restated,
        new TreeMap<>(files),
        new TreeMap<>(empty),
        request,
        listed,
        staged,
        goneFolders);
  }

  Withdrawal ofUnread(String unreadRequest, Set<String> files, Set<String> places) {
    return new Withdrawal(
        by,
        restated,
        inputs,
        emptyInputs,
        unreadRequest,
        new TreeSet<>(files),
        new TreeSet<>(places),
        goneFolders);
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
        .ofUnread(earlier.request, earlier.listed, earlier.staged)
        .withFolders(goneFolders)
        .withFolders(earlier.goneFolders);
  }

  public Withdrawal withFolders(Set<String> gone) {
    Set<String> all = new TreeSet<>(goneFolders);
    all.addAll(gone);
    return new Withdrawal(by, restated, inputs, emptyInputs, request, listed, staged, all);
  }

  /** Tells the names that lie where the job has lost files. It is null if that is not known. */
  public @Nullable Predicate<String> places() {
    Set<String> folders = new TreeSet<>();
    inputs.keySet().forEach(name -> folders.add(Account.folderOf(name)));
    emptyInputs.keySet().forEach(name -> folders.add(Account.folderOf(name)));
    return folders.isEmpty()
        ? null
        : name ->
            folders.contains(Account.folderOf(name))
                || goneFolders.stream().anyMatch(name::startsWith);
  }
}

package dev.permacode.pipeline.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Words a run's refusal, with what each way past it would remove. */
record Refusals(Location folder, Survey survey, Survey.Findings found) {
  private static final int NAMES_SHOWN = 3;

  PermacodeException of(String name, String reason, String remedy) {
    return PermacodeException.invalid("%s %s. %s".formatted(folder.resolve(name), reason, remedy));
  }

  /** For a file of a job that is in the way. */
  PermacodeException of(String name, String reason, Account other) throws IOException {
    Job job = other.job();
    String unfinished =
        "That has not finished: wait for it, or run it again with all of its input%s. "
            .formatted(job.isLoad() ? " and --id " + job.id() : "");
    Collection<String> going =
        job.sharesIdWith(survey.plan.job()) ? other.names() : found.namesOf(job).toList();
    return of(
        name,
        reason,
        (other instanceof Claim ? unfinished : "")
            + "Choose another --out, or remove all that it wrote (%s), as --overwrite does."
                .formatted(describe(going))
            + adviceToRestate(job));
  }

  /** For files of an earlier job, whose inputs have gone from where this one reads. */
  PermacodeException ofOrphans(Manifest other, Set<String> orphans) throws IOException {
    String first = orphans.iterator().next();
    Set<String> going = survey.filesIn(found.folders()).keySet();
    String deleting =
        "delete those files (%s) and run `permacode forget %s`"
            .formatted(describe(orphans), folder);
    String restating;
    if (!orphans.stream().allMatch(found::isInOwnFolders)) {
      restating =
          deleting + ", as --replace-partitions leaves the folders that this one doesn't write to";
    } else {
      restating = "give --replace-partitions, which removes " + describe(going);
      restating += other.names().containsAll(going) ? "" : ", or else " + deleting;
    }
    return of(
        first,
        "was made by %s from %s, which has gone from these PATHs, so this input may be the same rows again"
            .formatted(other.job(), other.inputOf(first).orElseThrow().path()),
        "If it adds to that job, give --append. If it restates it, %s.".formatted(restating));
  }

  String dropping(Claim claim) {
    return "drop its claim: permacode forget " + folder.resolve(claim.fileName());
  }

  /**
   * Empty unless the folders that this run writes to hold some of that load's files. It advises
   * {@code --replace-partitions} only if they hold no others.
   */
  String adviceToRestate(Job restated) throws IOException {
    Job own = survey.plan.job();
    Set<String> going =
        found.namesOf(restated).filter(found::isInOwnFolders).collect(Collectors.toSet());
    boolean othersAreWriting =
        found.view().claims().stream()
            .filter(claim -> !claim.job().sharesIdWith(restated) && !claim.job().sharesIdWith(own))
            .flatMap(Claim::changes)
            .anyMatch(found::isInOwnFolders);
    if (!own.isLoad() || !restated.isLoad() || going.isEmpty()) {
      return "";
    }
    String ifRestated = " If this input restates load %s, ".formatted(restated.id());
    if (othersAreWriting || !going.containsAll(survey.filesIn(found.folders()).keySet())) {
      // Under a new id, files of other names would only be added, and the old rows would stay.
      return restated.sharesIdWith(own)
          ? ifRestated
              + "delete its files (%s), run `permacode forget %s`, and give a new --id."
                  .formatted(describe(found.namesOf(restated).toList()), folder)
          : "";
    }
    List<String> staying = found.namesOf(restated).filter(name -> !going.contains(name)).toList();
    return ifRestated
        + "give %s--replace-partitions, which removes %s%s."
            .formatted(
                restated.sharesIdWith(own) ? "a new --id and " : "",
                describe(going),
                staying.isEmpty() ? "" : " but leaves " + describe(staying));
  }

  static String describe(Collection<String> names) {
    List<String> all = names.stream().distinct().sorted().toList();
    int more = all.size() - NAMES_SHOWN;
    return more <= 0
        ? all.isEmpty() ? "no file" : String.join(", ", all)
        : "%s and %,d more".formatted(String.join(", ", all.subList(0, NAMES_SHOWN)), more);
  }
}

package dev.permacode.consensus;

import dev.permacode.core.env.Address;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Tells the operator what a survey means. No step that may lose history is advised silently. */
final class Advice {
  private Advice() {}

  /** Why there is no leader to follow; empty if the node has no part in that. */
  static Optional<String> on(Survey survey) {
    if (survey.best().isEmpty()) {
      return Optional.of(
          againstFounding(survey)
              .orElse(
                  "Waiting for %s to found the catalog, which it does once it reaches every voter."
                      .formatted(survey.own().seeds().getFirst())));
    } else if (survey.showsLoss()) {
      return Optional.of(onLoss(survey));
    } else if (survey.showsLeader() && survey.leavesOut(survey.own().id())) {
      return Optional.empty();
    } else if (survey.awaited().isEmpty()
        || (survey.provesHistory()
            && survey.found().stream().allMatch(it -> it.stage() == Gate.Stage.PASSED))) {
      return Optional.of("The catalog voters " + survey.addresses() + " are electing a leader.");
    }
    return Optional.of(onSilence(survey));
  }

  private static String onLoss(Survey survey) {
    List<Address> lost =
        survey.roster().everyone().stream()
            .filter(voter -> survey.find(voter.id()).isEmpty())
            .map(Peer::address)
            .distinct()
            .toList();
    return ("The catalog may have lost its newest versions: the voters %s are without their logs,"
            + " and the rest can't show that they hold every confirmed load. Start one of them with"
            + " its own folder, which loses nothing.")
        .formatted(lost);
  }

  private static String onSilence(Survey survey) {
    String who =
        survey.awaited().stream().map(survey::failureAt).collect(Collectors.joining(", and "));
    if (survey.provesHistory()) {
      return ("A catalog voter that has restarted must hear from every other voter, but %s. Start"
              + " it. If it is gone for good, drain it: that loses nothing, unless another voter's"
              + " folder was restored from a copy.")
          .formatted(who);
    }
    int voters = survey.roster().voters().size();
    return ("The catalog has no leader. It needs %d of its %d voters, and %s. Start the voters that"
            + " are down, with their own folders: the newest versions may be nowhere else. Draining"
            + " them, or starting empty nodes in their place, may lose those versions, and loads"
            + " then wait for 'permacode resume'.")
        .formatted(voters / 2 + 1, voters, who);
  }

  /** What keeps seeds that have no log from founding a catalog. */
  static Optional<String> againstFounding(Survey survey) {
    List<Address> seeds = survey.own().seeds();
    for (Address seed : seeds) {
      Optional<Reply.Status> answer = survey.answerAt(seed);
      if (answer.isEmpty()) {
        return Optional.of(
            "A catalog voter with no log must hear from every other voter, but %s. Start it."
                .formatted(survey.failureAt(seed)));
      } else if (!answer.get().seeds().equals(seeds) || !answer.get().address().equals(seed)) {
        return Optional.of(
            "%s was started with other seeds, or under another name. Give every node the same."
                .formatted(seed));
      }
    }
    return survey.answers().stream().allMatch(Reply.Status::isNew)
        ? Optional.empty()
        : Optional.of(
            ("No voter of %s has an undamaged catalog, though they have been in a cluster. Restore"
                    + " the voters' catalog folders from their newest copies: versions since then"
                    + " are lost. If the voters are elsewhere now, start them.")
                .formatted(seeds));
  }
}

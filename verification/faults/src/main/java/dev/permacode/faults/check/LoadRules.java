package dev.permacode.faults.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.permacode.faults.check.Event.Altering;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.Version;
import dev.permacode.faults.check.Violation.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Every answer to a writer agrees with the ledger, and every version is one whole load. */
final class LoadRules {
  private final Ledger ledger;
  private final Findings findings;
  private final Sightings sightings;
  private final List<Event.Assigned> assigns;
  private final Map<Long, Long> earliestCommitMicros = new HashMap<>();

  LoadRules(Ledger ledger, Findings findings, Sightings sightings, List<Event.Assigned> assigns) {
    this.sightings = sightings;
    this.assigns = assigns;
    this.ledger = ledger;
    this.findings = findings;
  }

  /**
   * Returns, by version, the moment before which it can't have committed.
   *
   * @param inherited so many versions are from an earlier history, and were checked there
   */
  Map<Long, Long> check(List<Load> runs, List<Altering> alters, int inherited) {
    runs.forEach(this::checkAnswer);
    Map<String, List<Load>> byId = runs.stream().collect(groupingBy(run -> run.input().loadId()));
    Iterator<Long> altersSent =
        alters.stream().map(alter -> alter.call().startMicros()).sorted().iterator();
    for (Version version : ledger.versions()) {
      if (version.number() <= inherited || Ledger.isResumption(version)) {
        continue;
      }
      if (version.loadId().startsWith("alter-") && version.added() == 0 && altersSent.hasNext()) {
        // Each alter may commit one empty version, the first under its rule.
        earliestCommitMicros.put(version.number(), altersSent.next());
      } else {
        checkContents(version, byId.getOrDefault(version.loadId(), List.of()));
      }
    }
    return earliestCommitMicros;
  }

  static boolean sawCommit(Load run) {
    return run.outcome() == Outcome.COMMITTED
        || run.outcome() == Outcome.OTHER_INPUT
        || run.codes() != null;
  }

  /** The ids of the loads that had a run by then. */
  static Set<String> begunBefore(long micros, List<Load> runs) {
    return runs.stream()
        .filter(run -> run.call().startMicros() < micros)
        .map(run -> run.input().loadId())
        .collect(toSet());
  }

  private void checkAnswer(Load run) {
    String id = run.input().loadId();
    Version version = ledger.versionOf(id);
    if (version == null) {
      if (sawCommit(run)) {
        findings.add(Rule.SAVED, "load", id, "is lost:", run.outcome(), run.version(), run.call());
      }
      return;
    }
    if (run.outcome() == Outcome.COMMITTED && !version.equals(run.version())) {
      findings.add(Rule.RETRY, "a writer was told", run.version(), "of", version, run.call());
    }
    boolean isIn = ledger.holdsAll(run.input().values(), version.number());
    if (run.outcome() == Outcome.COMMITTED && !isIn) {
      findings.add(Rule.SAVED, "confirmed strings are not in", version, run.call());
    } else if (run.outcome() == Outcome.OTHER_INPUT && isIn) {
      findings.add(Rule.RETRY, "a writer was told that", version, "lacks its strings", run.call());
    }
    if (run.codes() != null) {
      String difference = ledger.difference(run.input().values(), run.codes(), version.number());
      if (difference != null) {
        findings.add(Rule.ONE_TO_ONE, "in load", id, difference, run.call());
      }
    }
  }

  private void checkContents(Version version, List<Load> runs) {
    if (runs.isEmpty()) {
      checkJoined(version);
      return;
    }
    List<List<Load>> candidates = new ArrayList<>();
    for (int part = 0; part < runs.getFirst().input().parts(); part++) {
      int index = part;
      List<Load> ofPart = runs.stream().filter(run -> run.input().part() == index).toList();
      List<Load> possible = ofPart.stream().filter(LoadRules::mayHaveCommitted).toList();
      if (possible.isEmpty()) {
        Rule rule = ofPart.isEmpty() ? Rule.WHOLE : Rule.REFUSAL;
        findings.add(rule, version, "committed, but no run of part", part, "can have");
        return;
      }
      long first = possible.stream().mapToLong(run -> run.call().startMicros()).min().orElseThrow();
      earliestCommitMicros.merge(version.number(), first, Math::max);
      candidates.add(possible);
    }
    if (!isMadeOf(version, candidates, Set.of())) {
      findings.add(Rule.WHOLE, version, "is not the new strings of one run of each part");
    }
  }

  /** A version that no writer named must be made of whole get-or-assign calls. */
  private void checkJoined(Version version) {
    List<Event.Assigned> calls =
        assigns.stream()
            .filter(it -> mayBeIn(it, version))
            .filter(it -> ledger.holdsAll(it.values(), version.number()))
            .toList();
    Set<String> added = Set.of();
    for (Event.Assigned call : calls) {
      added = withNew(added, call.values(), version);
    }
    if (calls.isEmpty()) {
      findings.add(Rule.WHOLE, "nobody sent", version);
    } else if (added.size() != version.added()) {
      findings.add(Rule.WHOLE, version, "is not the new strings of calls that may have committed");
    }
  }

  /**
   * If a joiner's answer is lost, the call is repeated, and may be answered from a later version.
   */
  private boolean mayBeIn(Event.Assigned call, Version version) {
    boolean beganInTime =
        sightings
            .highestBefore(call.call().startMicros())
            .filter(seen -> seen.version() >= version.number())
            .isEmpty();
    return beganInTime && (call.version() >= version.number() || call.outcome() == Outcome.UNKNOWN);
  }

  private static boolean mayHaveCommitted(Load run) {
    return run.outcome() == Outcome.COMMITTED || run.outcome() == Outcome.UNKNOWN;
  }

  /** Tries each choice of one run for each of the remaining parts. */
  private boolean isMadeOf(Version version, List<List<Load>> parts, Set<String> newSoFar) {
    if (parts.isEmpty()) {
      return newSoFar.size() == version.added();
    }
    List<List<Load>> rest = parts.subList(1, parts.size());
    return parts.getFirst().stream()
        .map(Load::input)
        .distinct()
        .filter(input -> ledger.holdsAll(input.values(), version.number()))
        .anyMatch(input -> isMadeOf(version, rest, withNew(newSoFar, input.values(), version)));
  }

  private Set<String> withNew(Set<String> known, List<@Nullable String> values, Version version) {
    Set<String> all = new HashSet<>(known);
    for (String value : values) {
      if (value != null && ledger.code(value, version.number() - 1) == null) {
        all.add(ledger.id(value));
      }
    }
    return all;
  }
}

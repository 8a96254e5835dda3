package dev.permacode.client.values;

import dev.permacode.client.values.Check.Finding;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import dev.permacode.core.values.Wording;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds new values that are other spellings of ids in the dictionary. It looks up each {@link
 * Respelling} of a sample of them. Where ids are dense some are there by chance, so it looks up
 * {@link Controls} too, and doubts only if the respellings are there far more often.
 */
final class Respellings {
  private static final int MOST_NEW_VALUES = 128;
  private static final int CONTROLS = 2048;
  private static final int MOST_CONTROLS_A_VALUE = 256;
  private static final double FAR_MORE_OFTEN = 3;

  /** How seldom chance alone may give so many. A load of 1,000 files makes some 2,000 trials. */
  private static final double BY_CHANCE = 1e-6;

  /** A source with few new values can't beat chance by numbers, but can if they are this long. */
  private static final int TELLING_BYTES = 16;

  private record Pair(Cell cell, String respelled) {}

  private record Trial(Respelling respelling, List<Pair> pairs) {}

  private Respellings() {}

  static Optional<Finding> check(Evidence evidence, Wording wording) {
    List<Cell> fresh = newValues(evidence);
    List<Trial> trials = trials(fresh);
    Set<String> known =
        evidence.known(
            trials.stream()
                .flatMap(t -> t.pairs().stream())
                .map(Pair::respelled)
                .distinct()
                .toList());
    for (Trial trial : trials) {
      List<Pair> hits = trial.pairs().stream().filter(p -> known.contains(p.respelled())).toList();
      if (!hits.isEmpty()
          && (trial.respelling().certain()
              || isNoChance(trial.pairs(), hits, fresh.size(), evidence))) {
        return Optional.of(finding(trial.respelling(), hits, fresh.size(), evidence, wording));
      }
    }
    return Optional.empty();
  }

  /** From all over the sample, since a source may change its spelling halfway. */
  private static List<Cell> newValues(Evidence evidence) {
    Set<String> known = evidence.known(evidence.sample().stream().map(Cell::value).toList());
    List<Cell> fresh = evidence.sample().stream().filter(c -> !known.contains(c.value())).toList();
    List<Cell> some = new ArrayList<>();
    for (int i = 0, count = Math.min(fresh.size(), MOST_NEW_VALUES); i < count; i++) {
      some.add(fresh.get(i * fresh.size() / count));
    }
    return some;
  }

  private static List<Trial> trials(List<Cell> fresh) {
    Map<Respelling.Form, List<Pair>> inForm = new EnumMap<>(Respelling.Form.class);
    return Respelling.ALL.stream()
        .map(each -> trial(each, inForm.computeIfAbsent(each.form(), form -> put(fresh, form))))
        .toList();
  }

  private static List<Pair> put(List<Cell> cells, Respelling.Form form) {
    List<Pair> pairs = new ArrayList<>();
    for (Cell cell : cells) {
      form.of(cell.value()).ifPresent(formed -> pairs.add(new Pair(cell, formed)));
    }
    return pairs;
  }

  private static Trial trial(Respelling respelling, List<Pair> inItsForm) {
    List<Pair> pairs = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (Pair formed : inItsForm) {
      String respelled = respelling.change().apply(formed.respelled());
      if (!respelled.equals(formed.cell().value()) && seen.add(respelled)) {
        pairs.add(new Pair(formed.cell(), respelled));
      }
    }
    return new Trial(respelling, pairs);
  }

  private static boolean isNoChance(
      List<Pair> pairs, List<Pair> hits, int newValues, Evidence evidence) {
    if (hits.stream().anyMatch(Respellings::is128Bits)) {
      // No two of 2^128 ids are alike by chance, so one is enough.
      return true;
    }
    int each = Math.min(MOST_CONTROLS_A_VALUE, CONTROLS / pairs.size());
    Controls maker = new Controls();
    List<String> controls = new ArrayList<>();
    for (Pair pair : pairs) {
      for (int i = 0; i < each; i++) {
        controls.add(maker.beside(pair.cell().value(), pair.respelled()));
      }
    }
    Set<String> known = evidence.known(controls);
    int controlHits = (int) controls.stream().filter(known::contains).count();
    long telling = hits.stream().filter(hit -> hit.respelled().length() >= TELLING_BYTES).count();
    if (controlHits == 0 && 2 * telling > newValues) {
      return true;
    }
    return hits.size() * each >= FAR_MORE_OFTEN * controlHits
        && atLeast(hits.size(), hits.size() + controlHits, 1.0 / (each + 1)) < BY_CHANCE;
  }

  private static boolean is128Bits(Pair hit) {
    return Stream.of(hit.cell().value(), hit.respelled())
        .anyMatch(
            text -> text.length() > Uuids.BYTES && ValueKind.UUID.canonical(text).isPresent());
  }

  /** The binomial tail: that so many of all the hits fall to the respellings, given their share. */
  private static double atLeast(int some, int all, double share) {
    double logTerm = all * Math.log1p(-share);
    double sum = 0;
    for (int count = 1; count <= all; count++) {
      logTerm += Math.log((all - count + 1) * share / (count * (1 - share)));
      sum += count >= some ? Math.exp(logTerm) : 0;
    }
    return sum;
  }

  private static Finding finding(
      Respelling respelling, List<Pair> hits, int newValues, Evidence evidence, Wording wording) {
    Pair first = hits.get(0);
    Optional<String> held = Optional.of(first.respelled());
    String remedy =
        evidence
            .kindThatReads(first.cell())
            .filter(kind -> kind.canonical(first.cell().value()).equals(held))
            .map(kind -> "Read the column with " + wording.as(kind) + ".")
            .orElse("Spell them as the dictionary does.");
    return new Finding(
        first.cell(),
        ("the value %s is new, but the dictionary holds %s. Of %d new values that were tried, it"
                + " holds %d %s, and each would get a second code.")
            .formatted(
                first.cell().shown(),
                Cells.show(first.respelled()),
                newValues,
                hits.size(),
                respelling.how()),
        remedy);
  }
}

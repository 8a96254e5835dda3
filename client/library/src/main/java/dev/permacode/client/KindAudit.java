package dev.permacode.client;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Form;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fits a rule with a new kind to the strings that a dictionary holds, so that every id keeps its
 * code. It finds their forms, and refuses if an id is held twice, or if a string would lose its
 * code by being invalid or a null.
 */
final class KindAudit {
  /** Each form but the first costs every row a lookup, which a few ids are not worth. */
  private static final int MOST_STRAYS = 1000;

  private static final int MOST_FORMS = 16;
  private static final int TWINS_SHOWN = 20;

  /** Of ids in one form, those that fit the fewest others: with letters, and then the shortest. */
  private static final Comparator<String> MOST_TELLING =
      Comparator.comparing((String id) -> id.equals(id.toUpperCase(Locale.ROOT)))
          .thenComparingInt(id -> id.replace("-", "").length());

  private final ValueKind kind;
  private final Fraction mayGiveUp;

  /** The ids that the rule's nulls spell. The kind takes every spelling of them for a null. */
  private final Set<String> nullIds;

  private final List<Form> forms = new ArrayList<>();
  private final InvalidStrings invalid = new InvalidStrings();

  /** Text of 16 bytes, which is a UUID only in a dictionary of raw ones. */
  private final InvalidStrings rawLikeText = new InvalidStrings();

  private Rule rule;
  private long checked;
  private long endOfErased;

  /** {@code mayGiveUp} is the share of the held strings that may become invalid. */
  KindAudit(Rule wanted, Fraction mayGiveUp) {
    this.kind = wanted.kind();
    this.mayGiveUp = mayGiveUp;
    this.nullIds =
        wanted.nulls().stream()
            .flatMap(text -> wanted.kind().canonical(Cells.ofText(text)).stream())
            .collect(Collectors.toSet());
    this.rule = wanted;
  }

  /** The rule for this version. Of one that follows the last, it mostly reads only what is new. */
  Rule fit(Snapshot version) {
    Misfits unchecked = misfits(version, checked, rule.forms());
    invalid.addAll(unchecked.invalid);
    rawLikeText.addAll(unchecked.rawLikeText);
    invalid.refuseIfTooMany(version, kind, mayGiveUp);
    boolean fits = unchecked.count == 0;
    if (!fits) {
      forms.clear();
      Misfits rest = misfits(version, 0, forms);
      while (rest.count > 0 && (forms.isEmpty() || rest.count > MOST_STRAYS)) {
        Optional<Form> next = rest.bestForm();
        if (next.isEmpty() && rest.count <= MOST_STRAYS) {
          break;
        } else if (next.isEmpty()) {
          throw refusal(
              ("%s holds more than %d ids in spellings that can't be worked out from the id, such as"
                      + " mixed case or e+07. Correct the input, or load it into a new dictionary"
                      + " made with --as %s.")
                  .formatted(version, MOST_STRAYS, kind));
        } else if (forms.size() == MOST_FORMS) {
          throw refusal(
              "%s holds ids in more than %d forms, and more than %d others."
                  .formatted(version, MOST_FORMS, MOST_STRAYS));
        }
        forms.add(next.get());
        rest = misfits(version, 0, forms);
      }
      rule = rule.withForms(forms, rest.codes.stream().mapToLong(code -> code).toArray());
    }
    if (!rule.hasRawForm()) {
      InvalidStrings all = new InvalidStrings();
      all.addAll(invalid);
      all.addAll(rawLikeText);
      all.refuseIfTooMany(version, kind, mayGiveUp);
    }
    if (!rule.hasOneSpelling()) {
      boolean newOnesTell = fits && !isAnyHeldOtherwise(version, checked);
      // Each held spelling of a null id is among the nulls, and has been given up.
      List<String> givenUp =
          rule.nulls().stream().filter(it -> kind.canonical(Cells.ofText(it)).isPresent()).toList();
      refuseTwins(version.under(rule.withNulls(givenUp)), newOnesTell ? checked : 0);
    }
    checked = version.count();
    return rule;
  }

  /** The ids, from an index on, that none of these forms writes. */
  private Misfits misfits(Snapshot version, long from, List<Form> known) {
    Misfits all = new Misfits();
    boolean knowsStandard = known.contains(Form.STANDARD);
    long end =
        version.readFrom(
            from,
            (codes, values) -> {
              Misfits some = new Misfits();
              for (int row = 0; row < values.count(); row++) {
                if (!nullIds.isEmpty()) {
                  refuseIfUnnamedNull(codes.get(row), Cells.of(values, row));
                }
                if (!knowsStandard || !kind.isStandard(values, row)) {
                  some.addUnlessIn(known, codes.get(row), Cells.of(values, row));
                }
              }
              all.addAll(some);
            });
    endOfErased = Math.max(endOfErased, end);
    return all;
  }

  /** The index after the last erased string that it has met, or 0. */
  long endOfErased() {
    return endOfErased;
  }

  /** A held string may become a null only if a null has its very spelling. */
  private void refuseIfUnnamedNull(long code, String cell) {
    Optional<String> id = idOf(kind, cell);
    if (id.filter(nullIds::contains).isPresent() && !rule.nulls().contains(Cells.text(cell))) {
      throw refusal(
          ("--as %s would read the string %s (code %d) as the null %s, so its rows would lose their"
                  + " code. To keep it, take that null back with --not-null. If it is no id, name it"
                  + " with --null in this spelling too.")
              .formatted(kind, Cells.show(cell), code, id.get()));
    }
  }

  private static Optional<String> idOf(ValueKind kind, String cell) {
    boolean mayBeRaw = kind == ValueKind.UUID && cell.length() == Uuids.BYTES;
    return mayBeRaw ? Optional.of(Uuids.ofRaw(cell)) : kind.canonical(cell);
  }

  /**
   * For a change that keeps the kind. An id that is held twice got past the audit only with each of
   * its spellings among the nulls, and without them it would have two codes.
   */
  static void refuseToFreeTwins(Rule old, Rule wanted, Snapshot version) {
    Map<String, List<String>> spellings = new TreeMap<>();
    for (String text : old.nulls()) {
      idOf(old.kind(), Cells.ofText(text))
          .ifPresent(id -> spellings.computeIfAbsent(id, unused -> new ArrayList<>()).add(text));
    }
    for (List<String> texts : spellings.values()) {
      if (texts.size() > 1 && !wanted.nulls().containsAll(texts)) {
        Strings cells = new Strings();
        texts.forEach(text -> Cells.add(Cells.ofText(text), cells));
        Codes codes = version.under(Rule.DEFAULT).find(cells);
        List<String> held =
            IntStream.range(0, texts.size()).filter(codes::has).mapToObj(texts::get).toList();
        if (held.size() > 1 && !wanted.nulls().containsAll(held)) {
          throw refusal(
              "%s are one id with several codes, so they must stay nulls."
                  .formatted(String.join(" and ", held)));
        }
      }
    }
  }

  /** The kind takes it for invalid, and would give the same id a code of its own. */
  private void refuseIfPaddedId(long code, String cell) {
    String id = Cells.stripped(cell);
    boolean mayBeText = kind == ValueKind.UUID && id.length() == Uuids.BYTES;
    if (!mayBeText && kind.canonical(id).isPresent()) {
      throw refusal(
          ("The string %s (code %d) has padding that --as %s doesn't read, so its id would get a"
                  + " second code. Keep to the spelling that is held, or load corrected ids into a"
                  + " new dictionary. If it is no id, give it with --null too.")
              .formatted(Cells.show(cell), code, kind));
    }
  }

  private final class Misfits {
    /** So many ids have one form. */
    private record Group(long count, String telling) {
      Group plus(Group other) {
        return new Group(
            count + other.count,
            MOST_TELLING.compare(telling, other.telling) <= 0 ? telling : other.telling);
      }
    }

    private final Map<Form, Group> groups = new HashMap<>();
    private final SortedSet<Long> codes = new TreeSet<>();
    private final InvalidStrings invalid = new InvalidStrings();
    private final InvalidStrings rawLikeText = new InvalidStrings();
    private long count;

    void addUnlessIn(List<Form> known, long code, String cell) {
      Optional<String> id = kind.canonical(cell);
      if (id.isEmpty()) {
        if (!rule.nulls().contains(Cells.text(cell))) {
          refuseIfPaddedId(code, cell);
          boolean mayBeRaw = kind == ValueKind.UUID && cell.length() == Uuids.BYTES;
          (mayBeRaw ? rawLikeText : invalid).add(code, cell);
        }
      } else if (known.stream().noneMatch(f -> f.write(kind, id.get()).equals(cell))) {
        Form.of(kind, cell, id.get())
            .ifPresent(form -> groups.merge(form, new Group(1, id.get()), Group::plus));
        if (++count <= MOST_STRAYS) {
          codes.add(code);
        }
      }
    }

    synchronized void addAll(Misfits more) {
      more.groups.forEach((form, group) -> groups.merge(form, group, Group::plus));
      invalid.addAll(more.invalid);
      rawLikeText.addAll(more.rawLikeText);
      count += more.count;
      if (count <= MOST_STRAYS) {
        codes.addAll(more.codes);
      }
    }

    /** The form that writes most of them. With five digits, it is also that of 12345. */
    Optional<Form> bestForm() {
      return groups.keySet().stream()
          .max(
              Comparator.comparingLong(this::idsWrittenBy)
                  .thenComparing(Form.STANDARD::equals)
                  .thenComparing(Form::toString));
    }

    private long idsWrittenBy(Form form) {
      long ids = 0;
      for (Map.Entry<Form, Group> each : groups.entrySet()) {
        String id = each.getValue().telling;
        ids +=
            form.write(kind, id).equals(each.getKey().write(kind, id)) ? each.getValue().count : 0;
      }
      return ids;
    }
  }

  /** Of twins only one fails to read as itself, and that may be the older. */
  private boolean isAnyHeldOtherwise(Snapshot version, long from) {
    Snapshot exact = version.under(Rule.DEFAULT);
    AtomicBoolean found = new AtomicBoolean();
    version.readFrom(
        from,
        (codes, values) -> {
          Strings others = new Strings();
          for (int row = 0; row < values.count(); row++) {
            String cell = Cells.of(values, row);
            kind.canonical(cell).stream()
                .flatMap(this::spellingsOf)
                .filter(text -> !text.equals(cell))
                .forEach(text -> Cells.add(text, others));
          }
          if (exact.find(others).gaps() < others.count()) {
            found.set(true);
          }
        });
    return found.get();
  }

  private Stream<String> spellingsOf(String id) {
    return Stream.concat(
        rule.forms().stream().map(form -> form.write(kind, id)),
        kind == ValueKind.UUID ? Stream.of(Uuids.rawOf(id)) : Stream.empty());
  }

  /** Under the new rule a string reads as itself, unless another stands for the same id. */
  private void refuseTwins(Snapshot version, long from) {
    SortedMap<Long, String> shown = new TreeMap<>();
    AtomicLong twins = new AtomicLong();
    version.readFrom(
        from,
        (codes, values) -> {
          Strings read = version.values(values, ofAnotherKind -> {});
          for (int row = 0; row < read.count(); row++) {
            if (!read.isNull(row) && !read.equal(row, values, row)) {
              twins.incrementAndGet();
              keepFirst(shown, codes.get(row), Cells.of(values, row));
            }
          }
        });
    if (twins.get() == 0) {
      return;
    }
    Strings cells = new Strings();
    shown.values().forEach(cell -> Cells.add(cell, cells));
    Codes others = version.find(cells);
    Strings otherCells = version.decode(others);
    List<String> pairs = new ArrayList<>();
    shown.forEach(
        (code, cell) ->
            pairs.add(
                "%s (code %d) and %s (code %d)"
                    .formatted(
                        Cells.show(cell),
                        code,
                        Cells.show(Cells.of(otherCells, pairs.size())),
                        others.get(pairs.size()))));
    throw refusal(
        "As %s, %d of the strings in %s would be an id that it holds under another code too: %s%s. If such strings are no ids, name each spelling with --null."
            .formatted(
                kind,
                twins.get(),
                version,
                String.join("; ", pairs),
                twins.get() > pairs.size() ? "; and more" : ""));
  }

  private synchronized void keepFirst(SortedMap<Long, String> shown, long code, String cell) {
    shown.put(code, cell);
    if (shown.size() > TWINS_SHOWN) {
      shown.remove(shown.lastKey());
    }
  }

  static PermacodeException refusal(String reason) {
    return PermacodeException.invalid(reason + " The dictionary is unchanged.");
  }
}

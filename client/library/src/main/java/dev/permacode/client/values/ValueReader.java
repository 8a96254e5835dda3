package dev.permacode.client.values;

import dev.permacode.client.read.Lookups;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Canonizer;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Form;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Uuids;
import dev.permacode.core.values.ValueKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns cells into the strings that a version has for them, or would have. That is their canonical
 * text, but for ids that it held in another form when it was given its kind. No load adds to those,
 * so every later version gives the same. Thread-safe.
 */
public final class ValueReader {
  private final Rule rule;
  private final Canonizer canonizer;
  private final Lookups lookups;
  private final Lineage version;

  /** They are fetched when first needed. */
  private volatile @Nullable Strays strays;

  public ValueReader(Rule rule, Lookups lookups, Lineage version) {
    this.rule = rule;
    this.canonizer = new Canonizer(rule);
    this.lookups = lookups;
    this.version = version;
  }

  public Rule rule() {
    return rule;
  }

  /** See {@link Canonizer#values}. */
  public Strings values(Strings cells, IntConsumer invalid) {
    Strings canonical = canonizer.values(cells, invalid, this::heldAsUuid, this::heldAsIs);
    return rule.hasOneSpelling() ? canonical : asHeld(canonical);
  }

  /** Each cell's code, with none for one that is a null, invalid or not in the version. */
  public Codes find(Strings cells) {
    return lookups.encode(version.head(), values(cells, invalid -> {}));
  }

  boolean holdsAny() {
    return version.head().version() > 0;
  }

  private Set<String> heldAsUuid(Set<String> rawCells) {
    Strings canonical = new Strings();
    rawCells.forEach(cell -> Cells.add(rule.write(Uuids.ofRaw(cell)), canonical));
    return withCodes(rawCells, asHeld(canonical));
  }

  private Set<String> heldAsIs(Set<String> cells) {
    Strings exact = new Strings();
    cells.forEach(cell -> Cells.add(cell, exact));
    return withCodes(cells, exact);
  }

  /** {@code strings} has one for each of the cells, in their order. */
  private Set<String> withCodes(Set<String> cells, Strings strings) {
    Codes codes = lookups.encode(version.head(), strings);
    List<String> all = List.copyOf(cells);
    return IntStream.range(0, all.size())
        .filter(codes::has)
        .mapToObj(all::get)
        .collect(Collectors.toSet());
  }

  private Strings asHeld(Strings canonical) {
    @Nullable String[] ids = new String[canonical.count()];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = canonical.isNull(row) ? null : idOf(rule.kind(), canonical, row);
    }
    @Nullable String[] held = strays().textsOf(ids);
    for (Form form : rule.forms().subList(1, rule.forms().size())) {
      Strings texts = new Strings();
      for (String id : ids) {
        add(id == null ? null : form.write(rule.kind(), id), texts);
      }
      Codes codes = lookups.encode(version.head(), texts);
      for (int row = 0; row < ids.length; row++) {
        held[row] = held[row] == null && codes.has(row) ? Cells.of(texts, row) : held[row];
      }
    }
    if (rule.hasRawForm() || strays().mayBeRaw()) {
      findRawLikeText(ids, held);
    }
    Strings values = new Strings(ids.length, canonical.totalBytes());
    for (int row = 0; row < ids.length; row++) {
      add(held[row] != null || ids[row] == null ? held[row] : Cells.of(canonical, row), values);
    }
    return values;
  }

  /** No form writes 16 bytes that look like text, but a dictionary of raw UUIDs may hold a few. */
  private void findRawLikeText(@Nullable String[] ids, @Nullable String[] held) {
    List<Integer> rows = new ArrayList<>();
    Strings pairs = new Strings();
    for (int row = 0; row < ids.length; row++) {
      String id = ids[row];
      if (id != null && held[row] == null && !Uuids.looksRaw(Uuids.rawOf(id))) {
        rows.add(row);
        Cells.add(rule.write(id), pairs);
        Cells.add(Uuids.rawOf(id), pairs);
      }
    }
    if (rows.isEmpty()) {
      return;
    }
    Codes codes = lookups.encode(version.head(), pairs);
    for (int i = 0; i < rows.size(); i++) {
      if (!codes.has(2 * i) && codes.has(2 * i + 1)) {
        held[rows.get(i)] = Cells.of(pairs, 2 * i + 1);
      }
    }
  }

  /** The rule, with what lets a credential that may not decode find its strays. */
  public Rule withLockedStrays() {
    return rule.lockedStrays().isEmpty() ? rule.withLockedStrays(strays().lock()) : rule;
  }

  private Strays strays() {
    Strays known = strays;
    if (known == null) {
      known = new Strays(rule, lookups, version);
      strays = known;
    }
    return known;
  }

  static String idOf(ValueKind kind, Strings values, int row) {
    String cell = Cells.of(values, row);
    return kind.isStandard(values, row) ? cell : kind.canonical(cell).orElseThrow();
  }

  private static void add(@Nullable String cell, Strings into) {
    if (cell == null) {
      into.addNull();
    } else {
      Cells.add(cell, into);
    }
  }
}

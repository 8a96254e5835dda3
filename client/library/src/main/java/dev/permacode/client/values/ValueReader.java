package dev.permacode.client.values;

import dev.permacode.client.read.Lookups;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Canonizer;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Form;
import dev.permacode.core.values.Rule;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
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

  /** By their standard text. They are fetched when first needed. */
  private volatile @Nullable Map<String, String> strays;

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
    Strings canonical = canonizer.values(cells, invalid);
    return rule.forms().size() == 1 && rule.strays().length == 0 ? canonical : asHeld(canonical);
  }

  private Strings asHeld(Strings canonical) {
    @Nullable String[] ids = new String[canonical.count()];
    @Nullable String[] held = new String[ids.length];
    Map<String, String> known = strays();
    for (int row = 0; row < ids.length; row++) {
      ids[row] = canonical.isNull(row) ? null : idOf(canonical, row);
      held[row] = known.get(ids[row]);
    }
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
    Strings values = new Strings(ids.length, canonical.totalBytes());
    for (int row = 0; row < ids.length; row++) {
      add(held[row] != null || ids[row] == null ? held[row] : Cells.of(canonical, row), values);
    }
    return values;
  }

  private Map<String, String> strays() {
    Map<String, String> known = strays;
    if (known == null) {
      known = new HashMap<>();
      long[] codes = LongStream.of(rule.strays()).filter(c -> c <= version.head().size()).toArray();
      Strings texts = lookups.decode(version, codes, Long.MAX_VALUE).orElseThrow();
      for (int row = 0; row < texts.count(); row++) {
        known.put(idOf(texts, row), Cells.of(texts, row));
      }
      strays = known;
    }
    return known;
  }

  private String idOf(Strings values, int row) {
    String cell = Cells.of(values, row);
    return rule.kind().isStandard(values, row) ? cell : rule.kind().canonical(cell).orElseThrow();
  }

  private static void add(@Nullable String cell, Strings into) {
    if (cell == null) {
      into.addNull();
    } else {
      Cells.add(cell, into);
    }
  }
}

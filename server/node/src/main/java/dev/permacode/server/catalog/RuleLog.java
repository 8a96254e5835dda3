package dev.permacode.server.catalog;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Spellings;
import dev.permacode.records.RuleRecord;
import dev.permacode.records.StoredAlteredRule;
import dev.permacode.records.StoredRule;
import dev.permacode.records.StoredSpelling;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The rules for values that a dictionary has had, and the spellings that it holds. */
final class RuleLog {
  private static final int MOST_EARLIER = 256;

  /** By the version after which each came into force. */
  private final NavigableMap<Long, Rule> rules = new TreeMap<>();

  private long revision;
  private long number;
  private String options = "";
  private long[] earlier = {};
  private Spellings spellings = Spellings.NONE;
  private long surveyed;
  long mostlyKnownLoads;
  private long erasedMillis;

  private final BooleanSupplier hasErasures;

  RuleLog(BooleanSupplier hasErasures) {
    this.hasErasures = hasErasures;
  }

  static RuleLog of(RuleRecord saved) {
    RuleLog log = new RuleLog(() -> false);
    log.restore(saved);
    return log;
  }

  RuleState now() {
    return new RuleState(
        rules.lastEntry().getValue(), revision, spellings, surveyed, hasErasures.getAsBoolean());
  }

  /** With the rule that the version was committed under. */
  RuleState at(long version) {
    return now().withRule(rules.lowerEntry(Math.max(1, version)).getValue());
  }

  /** Whether it may differ from the one that the dictionary was created with. */
  boolean isAltered() {
    return revision != 0 || number != 0;
  }

  AlteredRule altered(long dictionary) {
    return new AlteredRule(dictionary, number, options, erasedMillis);
  }

  /** Makes the present rule newer than any with this number. */
  void outnumber(long other) {
    number = Math.max(number, other + 1);
    keepEarlier(number - other - 1);
  }

  private void keepEarlier(long most) {
    earlier = Arrays.copyOfRange(earlier, (int) Math.max(0, earlier.length - most), earlier.length);
  }

  private static long digestOf(String options) {
    return Digests.fold(0, options.chars().asLongStream().toArray());
  }

  /** Whether it neither has a rule that some history had, nor has gone on from it. */
  boolean lacks(AlteredRule seen) {
    return !seen.options().equals(options) && (seen.number() >= number || hadAnotherAt(seen));
  }

  /** Each history counts its own alters, so a lower number need not be an earlier rule. */
  private boolean hadAnotherAt(AlteredRule seen) {
    long back = number - seen.number();
    return back > 0
        && back <= earlier.length
        && earlier[earlier.length - (int) back] != digestOf(seen.options());
  }

  /** Gives every version this rule. */
  void start(Rule rule) {
    rules.clear();
    put(0, rule);
  }

  /** No earlier rule may follow. */
  private void put(long afterVersion, Rule rule) {
    rules.put(afterVersion, rule);
    options = RuleText.of(rule);
  }

  void alter(
      long afterVersion, Rule rule, long newRevision, boolean numbered, boolean keepsEarlier) {
    if (numbered && keepsEarlier) {
      earlier = Arrays.copyOf(earlier, earlier.length + 1);
      earlier[earlier.length - 1] = digestOf(options);
    }
    keepEarlier(keepsEarlier ? MOST_EARLIER : 0);
    if (rule.id() != now().rule().id()) {
      put(afterVersion, rule);
    }
    number += numbered ? 1 : 0;
    revision = newRevision;
  }

  /** Takes the spellings of the strings from one index up to another. */
  void survey(long from, long to, List<StoredSpelling> found) {
    spellings = spellings.plus(found.stream().map(StoredSpelling::toSpelling).toList());
    if (from <= surveyed) {
      surveyed = Math.max(surveyed, to);
    }
  }

  /**
   * For format 5's erasures. It rises with each, whatever the clocks do. A held restore's must not
   * pass for its original's.
   */
  void noteErasure(long millis, boolean isUnresumedRestore) {
    erasedMillis = Math.max(erasedMillis + 1, isUnresumedRestore ? 0 : millis);
  }

  /** Format 4 kept no time for its erasures, so their number stands for one. */
  void upgrade(int erasures) {
    erasedMillis = Math.max(erasedMillis, erasures);
    spellings = spellings.sealed();
  }

  RuleRecord saved(Optional<StoredAlteredRule> restored) {
    return new RuleRecord(
        rules.entrySet().stream()
            .map(term -> new RuleRecord.Term(term.getKey(), StoredRule.of(term.getValue())))
            .toList(),
        revision,
        StoredSpelling.of(spellings.all()),
        surveyed,
        number,
        mostlyKnownLoads,
        erasedMillis,
        restored,
        earlier);
  }

  /** Later rules hold from that version on, since under an older one an id could get two codes. */
  void restoreThrough(RuleRecord saved, long version) {
    long erasedBefore = erasedMillis;
    rules.clear();
    spellings = Spellings.NONE;
    surveyed = 0;
    restore(saved);
    erasedMillis = Math.max(erasedMillis, erasedBefore);
    Rule newest = now().rule();
    if (rules.lastKey() > version) {
      rules.tailMap(version).clear();
      put(version, newest);
    }
  }

  /** The strings that follow these will be others than were surveyed. */
  void limitSurveyTo(long count) {
    surveyed = Math.min(surveyed, count);
    spellings = spellings.scannedAtMost(count);
  }

  void restore(RuleRecord saved) {
    saved.terms().forEach(term -> put(term.after(), term.rule().toRule()));
    revision = saved.revision();
    number = saved.number();

    earlier = saved.earlier();
    erasedMillis = saved.erasedMillis();
    mostlyKnownLoads = saved.mostlyKnownLoads();
    survey(0, saved.surveyed(), saved.spellings());
  }

  boolean hadKindBefore(long version) {
    return rules.headMap(version).values().stream().anyMatch(Rule::kindGiven);
  }

  /** Whether it now finds some id only by bytes that this version's rule did not depend on. */
  boolean hasStraysSince(long version) {
    long[] strays = now().rule().strays();
    return strays.length > 0 && !Arrays.equals(strays, at(version).rule().strays());
  }
}

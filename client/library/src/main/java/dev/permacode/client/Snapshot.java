package dev.permacode.client;

import dev.permacode.client.read.Lookups;
import dev.permacode.client.read.Positions;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.client.values.Intake;
import dev.permacode.client.values.ValueReader;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.security.Identity;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.core.values.Prints;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Ruling;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One version of a dictionary: all of it, and nothing later. Thread-safe. */
public final class Snapshot {
  private static final int BATCH = 8192;

  final SpellingSurveyor surveyor;

  private final ShardMap shardMap;
  private final Lookups lookups;
  private final Lineage lineage;
  private final Head head;
  private final Reading own;
  private final ValueReader reader;

  Snapshot(ShardMap shardMap, Lookups lookups, Lineage lineage, RuleState state, Reading own) {
    this.shardMap = shardMap;
    this.lookups = lookups;
    this.lineage = lineage;
    this.head = lineage.head();
    this.surveyor = new SpellingSurveyor(this, shardMap, state);
    this.own = own;
    this.reader = new ValueReader(state.rule().with(own), lookups, lineage);
  }

  private RuleState state() {
    return surveyor.state();
  }

  /** The rule by which it reads values, with its {@link #reading} if it has one. */
  public Rule rule() {
    return reader.rule();
  }

  /**
   * This version, read with a run's own options. Unless they are exact, its {@link #bulkEncoder}
   * refuses a second spelling of the dictionary's ids. For a kind that is not the dictionary's, it
   * first reads the strings whose spellings are not known, since it would miss those in another.
   * After any erasure such a kind needs exact options.
   */
  public Snapshot reading(Reading options) {
    return reading(options, surveyor::shareIfAble);
  }

  /**
   * Like {@link #reading}, but tells the cluster nothing of the spellings that it finds, for a
   * process that reads for callers with fewer rights. It takes over what {@code earlier} knew, if
   * that is of this version or one before.
   */
  public Snapshot readingPrivately(Reading options, Snapshot earlier) {
    if (earlier.shardMap.spec.id() == shardMap.spec.id() && lineage.contains(earlier.head)) {
      surveyor.learnFrom(earlier.surveyor);
    }
    return reading(options, unshared -> {});
  }

  private Snapshot reading(Reading options, Consumer<CatalogRequest.Survey> share) {
    if (state().rule().with(options).kind() != state().rule().kind()) {
      surveyor.survey().ifPresent(share);
      if (!options.exact() && state().spellingsToJudge().mayLackErased()) {
        throw PermacodeException.invalid(
            Ruling.ownKindAfterErasure(shardMap.spec.name(), options.kind()));
      }
    }
    Snapshot changed = new Snapshot(shardMap, lookups, lineage, state(), options);
    changed.surveyor.check(changed.newIntake(false).tally());
    return changed;
  }

  /** This version under another snapshot's rule, for processes that must all read values alike. */
  public Snapshot under(Rule rule) {
    return new Snapshot(shardMap, lookups, lineage, state().withRule(rule), own);
  }

  /**
   * For Permacode's own modules, which ask the cluster as nodes: the audit log has its decodes in
   * the caller's name, and it surveys only if the caller may decode.
   */
  public Snapshot onBehalfOf(Optional<Identity> who) {
    return who.isEmpty()
        ? this
        : new Snapshot(shardMap, lookups.onBehalfOf(who), lineage, state(), own);
  }

  Optional<Identity> caller() {
    return lookups.caller();
  }

  /** For Permacode's own modules: see {@link Lookups#checkingName}. */
  public Snapshot checkingName() {
    return new Snapshot(shardMap, lookups.checkingName(), lineage, state(), own);
  }

  /** For Permacode's own tools: the audit log has its decodes as an export. */
  public Snapshot forExport() {
    return new Snapshot(shardMap, lookups.forExport(), lineage, state(), own);
  }

  /** See {@link Lookups#forAudit}. */
  Snapshot forAudit() {
    return new Snapshot(shardMap, lookups.forAudit(), lineage, state(), own);
  }

  DictionarySpec spec() {
    return shardMap.spec;
  }

  Lineage lineage() {
    return lineage;
  }

  /** Whether each cell that has a code in the earlier snapshot has the same one here. */
  boolean continues(Snapshot earlier) {
    return spec().id() == earlier.spec().id()
        && lineage.contains(earlier.head)
        && rule().id() == earlier.rule().id();
  }

  /** A later version of this history, read in the same way. */
  Snapshot movedOnTo(Lineage later) {
    return new Snapshot(shardMap, lookups, later, state(), own);
  }

  Intake newIntake(boolean judged) {
    return new Intake(reader, state(), own, judged);
  }

  Screen newScreen() {
    return new Screen(this, shardMap.spec.name(), state());
  }

  /** Like {@link #find}, for the strings that {@link #values} gave. */
  Codes findValues(Strings values) {
    return lookups.encode(head, values);
  }

  /**
   * Hands over its strings from an index on, with their codes, many batches at once. Returns the
   * index after the last that it left out as erased, or 0.
   */
  long readFrom(long first, BiConsumer<Codes, Strings> batches) {
    Decoder decoder = decoder();
    AtomicLong endOfErased = new AtomicLong();
    shardMap
        .context
        .scheduler()
        .parallel(
            Math.toIntExact((Math.max(0, count() - first) + BATCH - 1) / BATCH),
            batch -> {
              long from = first + (long) batch * BATCH;
              Codes codes = new Codes(codes(from, from + BATCH).toArray());
              for (Iterator<Decoder.Part> parts = decoder.decode(codes); parts.hasNext(); ) {
                Decoder.Part part = parts.next();
                Strings values = part.values();
                for (int row = 0; values.nullCount() > 0 && row < values.count(); row++) {
                  if (values.isNull(row)) {
                    endOfErased.accumulateAndGet(from + row + 1, Math::max);
                  }
                }
                from += values.count();
                withoutErased(part, batches);
              }
            });
    return endOfErased.get();
  }

  private static void withoutErased(Decoder.Part part, BiConsumer<Codes, Strings> batches) {
    if (part.values().nullCount() == 0) {
      batches.accept(part.codes(), part.values());
      return;
    }
    int[] kept =
        IntStream.range(0, part.values().count())
            .filter(row -> !part.values().isNull(row))
            .toArray();
    Strings values = new Strings();
    values.addChosen(part.values(), kept, 0, kept.length);
    batches.accept(new Codes(IntStream.of(kept).mapToLong(part.codes()::get).toArray()), values);
  }

  public long version() {
    return head.version();
  }

  /** The highest code. Every code from {@link #firstCode} to it is in use, or retired. */
  public long size() {
    return head.size();
  }

  /** How many strings it has. */
  public long count() {
    return lineage.count(shardMap.spec);
  }

  /** The codes in use, rising: those from the one at index {@code from} up to {@code to}. */
  public LongStream codes(long from, long to) {
    long end = Math.min(to, count());
    if (count() == size() - firstCode() + 1) {
      return LongStream.range(firstCode() + from, firstCode() + end);
    }
    LongUnaryOperator position = lineage.passingRetired().compose(index -> firstCode() + index);
    if (lineage.imports().stream().allMatch(each -> each.retired() == 0)) {
      return LongStream.range(from, end).map(position);
    }
    return LongStream.iterate(from, first -> first < end, first -> first + BATCH)
        .flatMap(
            first ->
                LongStream.of(
                    lookups.codesRankedAs(
                        lineage,
                        LongStream.range(first, Math.min(end, first + BATCH))
                            .map(position)
                            .toArray())));
  }

  /** What to keep with this version's codes, so that they are never mixed with others. */
  public Mark mark() {
    return Mark.of(shardMap.spec, lineage);
  }

  /**
   * Fails with {@code INVALID} unless codes with that mark mean what they do here.
   *
   * @param holder what has the codes, such as a file, for the message
   */
  public void checkMark(Mark mark, String holder) {
    mark.merge(holder, mark(), toString());
  }

  /** Whether the mark's version is this or leads to it, or was given up with {@code resume}. */
  public boolean accountsFor(Mark mark) {
    return mark.dictionary().equals(shardMap.spec.originalIdentity())
        && ((mark.version() <= version() && mark.mixesWith(mark()))
            || lineage.isResumedAfter(mark.size()));
  }

  /** 1, unless a test asked otherwise. */
  public long firstCode() {
    return shardMap.spec.firstCode();
  }

  /**
   * Each row's code; a null has none. Fails with {@code MISSING} if a string is not here, and with
   * {@code INVALID} if it is not of the dictionary's kind.
   */
  public Codes encode(Strings values) {
    return encode(values, Snapshot::atIndex, "");
  }

  /** Like {@link #encode(Strings)}, with the caller's words for {@link #missing}. */
  public Codes encode(Strings cells, IntFunction<String> place, String advice) {
    Strings values =
        values(
            cells,
            row -> {
              throw invalid(Cells.of(cells, row), place.apply(row), advice);
            });
    Codes codes = lookups.encode(head, values);
    for (int row = 0; row < codes.count(); row++) {
      if (!codes.has(row) && !values.isNull(row)) {
        throw missing(place.apply(row), advice);
      }
    }
    return codes;
  }

  /** The failure for a value that is not here, at a place such as "index 7". */
  public PermacodeException missing(String place, String advice) {
    return new PermacodeException(
        PermacodeException.Kind.MISSING,
        "The value at %s is not in %s. %s".formatted(place, this, advice).strip());
  }

  /** The failure for a cell, with a character for each byte, that is not of the rule's kind. */
  public PermacodeException invalid(String cell, String place, String advice) {
    return PermacodeException.invalid(
        "The value %s, at %s, %s. %s"
            .formatted(Cells.show(cell), place, rule().kind().whyNot(), advice)
            .strip());
  }

  /** Whether the code is in use, or else a gap in an import: only decoding tells those apart. */
  public boolean holds(long code) {
    return code >= firstCode() && code <= size() && !lineage.isRetired(code);
  }

  /** Fails with {@code MISSING} at the place of the first code that is not in use here. */
  public void checkCodes(Codes codes, IntFunction<String> place) {
    long[] all = codes.array();
    for (int row = 0; row < all.length; row++) {
      if (all[row] != Codes.NONE && !holds(all[row])) {
        throw unused(all[row], "at " + place.apply(row));
      }
    }
  }

  /** The failure for a code that is not in use here, found somewhere such as "at index 7". */
  public PermacodeException unused(long code, String where) {
    return new PermacodeException(
        PermacodeException.Kind.MISSING,
        "Code %s, %s, %s".formatted(Long.toUnsignedString(code), where, whyUnused(code)));
  }

  private static String atIndex(int row) {
    return "index " + row;
  }

  /**
   * Each row's code, with none for a null, or for a value that is invalid or not in this version.
   */
  public Codes find(Strings values) {
    return reader.find(values);
  }

  /**
   * The strings that the cells stand for under its rule, which are the same list if none differs.
   * The row of an invalid cell is told of, and is a null.
   */
  public Strings values(Strings cells, IntConsumer invalid) {
    return reader.values(cells, invalid);
  }

  /**
   * Each row's string, or null if it has no code or its string is erased. Fails with {@code
   * MISSING} for an unused code.
   */
  public Strings decode(Codes codes) {
    return decode(codes, Snapshot::atIndex);
  }

  /** Like {@link #decode(Codes)}, with the caller's words for a row's place. */
  public Strings decode(Codes codes, IntFunction<String> place) {
    checkCodes(codes, place);
    return lookups.decode(lineage, codes.array(), Long.MAX_VALUE).orElseThrow();
  }

  /** Like {@link #decode}, but gives up as soon as the strings exceed {@code maxBytes} in all. */
  public Optional<Strings> decodeWithin(Codes codes, long maxBytes) {
    checkCodes(codes, Snapshot::atIndex);
    return lookups.decode(lineage, codes.array(), maxBytes);
  }

  /** For Permacode's own tools. It may change in any release. */
  public Positions positions() {
    return new Positions(lookups, lineage);
  }

  /**
   * Erases the strings of these codes from every version, for good, and returns once that is
   * committed. The codes stay theirs. It needs an admin, and may be called again. After any failure
   * but {@code OUTCOME_UNKNOWN}, nothing is erased.
   */
  public Erasure erase(Codes codes) {
    return erase(codes, Duration.ZERO);
  }

  /**
   * The same, but the nodes may keep the hidden bytes for so long, so that one rewrite of their
   * files serves many erasures. With zero they remove them at once, and those of all earlier
   * erasures too.
   */
  public Erasure erase(Codes codes, Duration purgeWithin) {
    return erase(codes, Set.of(), purgeWithin);
  }

  /**
   * For Permacode's own tools: also erases values that this version lacks, from the backups of its
   * lost versions and from the loads that bring them again.
   *
   * @param absent from {@link #printsIfLost}
   */
  public Erasure erase(Codes codes, Set<Prints> absent, Duration purgeWithin) {
    CatalogRequest.Erase.checkTerm(purgeWithin);
    checkCodes(codes, Snapshot::atIndex);
    return new ErasureMaker(shardMap, lookups).erase(head, codes, absent, purgeWithin);
  }

  /**
   * What stands for a row of {@link #values} that this version lacks. It is empty for a null, and
   * if neither a resume nor an import into a restore has retired a code that the value may have
   * had.
   */
  public Optional<Prints> printsIfLost(Strings values, int row) {
    boolean mayHaveLost =
        lineage.resumptions().stream().anyMatch(it -> it.retired() > 0)
            || (shardMap.spec.isRestored() && lineage.retired() > 0);
    return values.isNull(row) || !mayHaveLost
        ? Optional.empty()
        : Optional.of(Prints.of(shardMap.hash, values, row));
  }

  /** For batches whose strings may be too long to hold at once. */
  public Decoder decoder() {
    long memory = shardMap.context.options().memoryBytes();
    return new Decoder(this, memory / shardMap.context.scheduler().parallelism());
  }

  private String whyUnused(long code) {
    return lineage.isRetired(code)
        ? "is retired in %s. If it was ever given out, that was by a version since lost."
            .formatted(this)
        : "is not in %s, whose highest code is %d. Check the dictionary and version."
            .formatted(this, size());
  }

  /** For more rows than fit in memory, or than are worth asking about a batch at a time. */
  public BulkEncoder bulkEncoder() {
    return new BulkEncoder(shardMap, lookups.newBulkRouter(), this, head, newIntake(!own.exact()));
  }

  @Override
  public String toString() {
    return "version " + version() + " of '" + shardMap.spec.name() + "'";
  }
}

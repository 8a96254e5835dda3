package dev.permacode.core.values;

import dev.permacode.core.values.RowTally.Example;
import dev.permacode.core.values.RowTally.Invalid;
import dev.permacode.core.values.RowTally.Sighting;
import dev.permacode.core.values.Spelling.Style;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Whether a dictionary's rule lets some rows in. Each refusal gives the command that settles it.
 */
public final class Ruling {
  /** A refusal that is not about the load's rows. Clients know it by this text. */
  public static final String RIVAL_IS_UNREAD =
      "Another load has added strings whose spellings are not known. Run this one again.";

  private static final int CELLS_SHOWN = 5;
  private static final int MANY_NEW = 10_000;
  private static final int TIMES_LARGER = 10;

  private final String name;
  private final Rule rule;
  private final Spellings held;
  private final RowTally tally;
  private final Spellings all;

  /** The first value of each spelling that is new, and not excused. */
  private final List<Sighting> suspects;

  private final long added;

  /** No message advises a kind that {@code alter} would refuse, or that the rows don't fit. */
  private final Predicate<ValueKind> canBeGiven;

  /**
   * For the dictionary of this name, which holds values in these spellings.
   *
   * @param added the strings that the rows would add to it
   */
  public Ruling(String name, Rule rule, Spellings held, RowTally tally, long added) {
    this(name, rule, held, tally, added, kind -> !held.mayLackErased());
  }

  /** The same, for a caller that knows which kinds would find every erased id. */
  public Ruling(
      String name,
      Rule rule,
      Spellings held,
      RowTally tally,
      long added,
      Predicate<ValueKind> findsErased) {
    this.name = name;
    this.rule = rule;
    Spellings sealed = held.sealed();
    this.held = sealed.withoutRare(held.scanned());
    this.added = added;
    this.tally = tally;
    Spellings both = held.plus(tally.spellings()).sealed();
    this.canBeGiven = kind -> findsErased.test(kind) && both.fit(kind, rule.nulls());
    this.all = tally.isScanned() ? both.withoutRare(held.scanned() + added) : both;
    this.suspects =
        tally.sightings().stream()
            .map(Sighting::sealed)
            .filter(each -> !each.excused() && isOpen(rule, each.spelling()))
            .filter(each -> !sealed.all().contains(each.spelling()))
            // One of too many domains or prefixes is never held, and has no rival.
            .filter(each -> both.all().contains(each.spelling()))
            .toList();
  }

  /** A kind settles every spelling, but for the byte order of UUIDs. */
  private static boolean isOpen(Rule rule, Spelling spelling) {
    return !rule.kindGiven() || (rule.watchesSpellings() && ByteOrder.isTopicOf(spelling));
  }

  /** Why the rows can't be loaded, if they can't. */
  public Optional<String> onLoad() {
    return ownKind()
        .or(this::invalidRows)
        .or(this::nullMarkers)
        .or(this::rounded)
        // A dictionary of UUIDs may hold ids whose order it doesn't know.
        .or(() -> rule.kindGiven() && added == 0 ? Optional.empty() : byteOrdersIn(all))
        .or(() -> rivalsIn(all))
        .or(this::rawIntegers)
        .or(this::scientific)
        .or(this::tooManyNew);
  }

  /** Whether so many new strings, beside so many held, may be those of another column. */
  public static boolean isFlood(long added, long held) {
    return added > MANY_NEW && held + added > TIMES_LARGER * held;
  }

  /** Why the rows would miss ids that the dictionary holds, if they may. */
  public Optional<String> onEncode() {
    return ownKind()
        .or(this::rounded)
        .or(() -> byteOrdersIn(held))
        .or(() -> rivalsIn(held))
        .or(this::rawIntegers);
  }

  /** Whether the rows bring a spelling that strings which are yet to be scanned could rival. */
  public boolean needsEveryScan() {
    return suspects.stream().anyMatch(each -> each.spelling().aspect() != Spelling.Aspect.NONE);
  }

  private Optional<String> tooManyNew() {
    return added <= rule.maxNew()
        ? Optional.empty()
        : say(
            "The load would add %,d strings, and '%s' allows a load %,d. If they are right, %s.",
            added, name, rule.maxNew(), run("--max-new " + added));
  }

  /** Reading values as a kind respells them, so nothing excuses this. */
  private Optional<String> ownKind() {
    return tally.readAs().stream()
        .flatMap(kind -> all.otherThanStandard(kind).stream())
        .findFirst()
        .flatMap(
            other ->
                say(
                    "%s, which --as %s would spell otherwise, and so miss or give a second code. %s",
                    whoHas(other),
                    other.kind(),
                    canBeGiven.test(other.kind())
                        ? "To let every id keep its code in any spelling, "
                            + run("--as " + other.kind())
                            + "."
                        : "Give the ids in the spelling that is held, without --as."))
        .or(this::erasedUnread);
  }

  private Optional<String> erasedUnread() {
    return tally.readAs().isEmpty()
            || !held.mayLackErased()
            || tally.sightings().stream().allMatch(Sighting::excused)
        ? Optional.empty()
        : Optional.of(ownKindAfterErasure(name, tally.readAs().get(0)));
  }

  /** Why a run that is not exact can't read the dictionary's bytes as a kind of its own. */
  public static String ownKindAfterErasure(String name, ValueKind kind) {
    return ("Values have been erased from '%s', and their spellings can't be read, so --as %s could"
            + " miss one or give it a second code. Give the ids in the spelling that is held,"
            + " without --as. If every erased id was spelled as --as would write it, add --exact.")
        .formatted(name, kind);
  }

  private Optional<String> invalidRows() {
    if (rule.maxInvalid().allows(tally.invalid(), tally.rows())) {
      return Optional.empty();
    }
    List<Invalid> shown = tally.commonest().stream().limit(CELLS_SHOWN).toList();
    Example first = shown.get(0).example();
    String nulls = asNulls(tally.commonest().stream().map(Invalid::example));
    return say(
        "%s %s. Invalid values are in %,d of %,d rows, and '%s' allows %s. The commonest: %s."
            + " %s.%s%s",
        theValue(first),
        (tally.readAs().isEmpty() ? rule.kind() : tally.readAs().get(0)).whyNot(),
        tally.invalid(),
        tally.rows(),
        name,
        rule.maxInvalid(),
        shown.stream()
            .map(each -> Cells.show(each.example().cell()) + " (" + each.rows() + ")")
            .collect(Collectors.joining(", ")),
        // A share that lets in mostly junk would let in any wrong column, for good.
        tally.invalid() > tally.rows() - tally.invalid()
            ? "That is most of them, so check that this is the right column and dictionary. If"
                + " these rows are junk, remove them, or load them along with more rows"
            : "To give such rows a null code, "
                + run("--max-invalid " + Fraction.roundedUp(tally.invalid(), tally.rows())),
        nulls.isEmpty() ? "" : " To take the usual markers for nulls, " + run(nulls) + ".",
        mayBeDigests(shown)
            ? " If the ids are raw digests, such as MD5's, " + run("--raw-digests") + " instead."
            : "");
  }

  private boolean mayBeDigests(List<Invalid> cells) {
    return (rule.kind() == ValueKind.UUID || tally.readAs().contains(ValueKind.UUID))
        && !rule.rawDigests()
        && cells.stream().anyMatch(each -> RawCells.mayBeDigest(each.example().cell()));
  }

  private Optional<String> nullMarkers() {
    List<Example> markers =
        suspects(Style.NULL_MARKER)
            .filter(each -> !all.isChance(each.spelling()))
            .map(Sighting::example)
            .toList();
    return markers.isEmpty()
        ? Optional.empty()
        : say(
            "%s is how some tools write a null, and would get a code like any id. If it is a null,"
                + " %s. If it is an id, %s.",
            theValue(markers.get(0)), run(asNulls(markers.stream())), run("--as bytes"));
  }

  private Optional<String> rounded() {
    return suspects(Style.ROUNDED)
        .findFirst()
        .flatMap(
            found ->
                say(
                    "%s looks like an integer that has lost digits as a floating-point number, so"
                        + " not even --as integer can read it. Export the column again, as text or"
                        + " integers. If the value is right as it is, %s.",
                    theValue(found.example()), run("--as bytes")));
  }

  /**
   * Parquet's integers of 128 bits were once read as their bytes, as other programs may send them.
   */
  private Optional<String> rawIntegers() {
    return suspects(Style.WHOLE)
        .findFirst()
        .filter(found -> held.mayBeRawIntegers())
        .flatMap(
            found ->
                say(
                    "%s is an integer, and '%s' holds ids of 16 raw bytes. If those are integers of"
                        + " 128 bits, one id could get two codes: give the column as the same 16"
                        + " bytes. If they are other ids, %s.",
                    theValue(found.example()), name, run("--as bytes")))
        .or(this::rawAfterDigits);
  }

  private Optional<String> rawAfterDigits() {
    return suspects(Style.RAW)
        .filter(each -> each.spelling().family() == Spelling.Family.UUID)
        .findFirst()
        .filter(found -> held.mayBeWideIntegers())
        .flatMap(
            found ->
                say(
                    "%s is 16 raw bytes, and '%s' holds integers. If it is an integer of 128 bits,"
                        + " one id could get two codes: give the column as numbers. If it is"
                        + " another id, %s.",
                    theValue(found.example()), name, run("--as bytes")));
  }

  /** No {@link Form} writes any notation but Java's, so a kind could not be given afterwards. */
  private Optional<String> scientific() {
    return suspects(Style.EXPONENT)
        .filter(each -> each.spelling().isDetail() && !each.spelling().text().equals("E"))
        .findFirst()
        .filter(found -> !held.has(each -> each.style() == Style.EXPONENT))
        .flatMap(
            found ->
                say(
                    "%s is an integer in scientific notation, and in plain digits it would get a"
                        + " second code. %s If each spelling is"
                        + " an id of its own, %s.",
                    theValue(found.example()),
                    adviceOnOneId(ValueKind.INTEGER),
                    run("--as bytes")));
  }

  /** No kind reads both, so this comes before any advice to give one. */
  private Optional<String> byteOrdersIn(Spellings others) {
    return byteOrder(ByteOrder.MICROSOFTS, ByteOrder.STANDARD, others)
        .or(() -> byteOrder(ByteOrder.STANDARD, ByteOrder.MICROSOFTS, others))
        .or(this::twin);
  }

  private Optional<String> twin() {
    return suspects.stream()
        .filter(each -> each.spelling().equals(ByteOrder.TWIN))
        .findFirst()
        .flatMap(
            found ->
                say(
                    "%s is a UUID that '%s' holds in the other byte order, and one id could get two"
                        + " codes. %s",
                    theValue(found.example()), name, adviceOnByteOrders()));
  }

  private String adviceOnByteOrders() {
    return "Correct the input: .NET and Windows reverse the bytes of each of the first three fields."
        + " If each is an id of its own, "
        + (rule.kindGiven() ? "use the option --exact" : run("--as bytes"))
        + ".";
  }

  private Optional<String> byteOrder(ByteOrder one, ByteOrder other, Spellings others) {
    if (!one.isShownBy(all) || !other.isShownBy(others) || ByteOrder.NEITHER.isShownBy(all)) {
      return Optional.empty();
    }
    return suspects.stream()
        .filter(each -> one.everyLevel().contains(each.spelling()))
        .findFirst()
        .flatMap(
            found ->
                say(
                    "%s is a UUID %s, and one id could get two codes. %s UUIDs %s. %s",
                    theValue(found.example()),
                    one,
                    other.isShownBy(held) ? "'" + name + "' holds" : "The input has",
                    other,
                    adviceOnByteOrders()));
  }

  /** From the last, since a load's first rows are more likely to be the right ones. */
  private Optional<String> rivalsIn(Spellings others) {
    for (int i = suspects.size() - 1; i >= 0; i--) {
      Spelling spelling = suspects.get(i).spelling();
      Optional<Spelling> rival = all.rivalOf(spelling, others);
      if (rival.isPresent()) {
        return say(
            "%s is %s, and one id could get two codes. %s. %s If each spelling is an id of its"
                + " own, %s.",
            theValue(suspects.get(i).example()),
            spelling.readableBy(tally.spellings()),
            whoHas(rival.get()),
            adviceOnOneId(
                rival.get().kind() == ValueKind.BYTES ? ValueKind.BYTES : spelling.kind()),
            run("--as bytes"));
      }
    }
    return Optional.empty();
  }

  private String adviceOnOneId(ValueKind kind) {
    return kind != ValueKind.BYTES && canBeGiven.test(kind)
        ? "To read every spelling as one id, " + run("--as " + kind) + "."
        : "Correct the input.";
  }

  private Stream<Sighting> suspects(Style style) {
    return suspects.stream().filter(each -> each.spelling().style() == style);
  }

  private String whoHas(Spelling spelling) {
    Spelling shown = spelling.readableBy(tally.spellings());
    return tally.sightings().stream()
        .map(Sighting::sealed)
        .filter(each -> each.spelling().equals(spelling) && !held.all().contains(spelling))
        .findFirst()
        .map(each -> "The input has %s (%s)".formatted(shown, each.example().place()))
        .orElse("'%s' holds %s".formatted(name, shown));
  }

  private static String theValue(Example example) {
    return example.place() + ": the value " + Cells.show(example.cell());
  }

  /** No marker has an apostrophe. */
  private static String asNulls(Stream<Example> examples) {
    return examples
        .map(Example::cell)
        .filter(cell -> NullMarkers.isOne(cell) && Cells.isText(cell))
        .map(marker -> "--null '" + marker + "'")
        .collect(Collectors.joining(" "));
  }

  private String run(String options) {
    return "run `permacode alter " + name + " " + options + "`";
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is no dependency of the client.
  private static Optional<String> say(String format, Object... arguments) {
    return Optional.of(String.format(Locale.ROOT, format, arguments));
  }
}

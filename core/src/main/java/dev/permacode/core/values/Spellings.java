package dev.permacode.core.values;

import dev.permacode.core.values.Spelling.Aspect;
import dev.permacode.core.values.Spelling.Family;
import dev.permacode.core.values.Spelling.Style;
import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The spellings of a set of values. Those of a union are the union of its parts', so nothing that
 * they tell depends on how rows were split among files, writers or loads.
 */
public record Spellings(@Tag(1) List<Spelling> all) {
  public static final Spellings NONE = new Spellings(List.of());

  /** Of mixed lengths: about as many as show every level of one. */
  private static final int FEWEST_RAW_IDS = 6;

  public Spellings {
    // Otherwise one prefix could count twice, and miss its rival.
    if (all.stream().anyMatch(Spelling::isSealed)) {
      all = all.stream().map(Spelling::sealed).toList();
    }
    long scanned = scanned(all);
    List<Spelling> censuses = all.stream().filter(Census::isOne).toList();
    all =
        all.stream()
            .filter(each -> each.scanned() == 0 || each.scanned() == scanned)
            .map(each -> Census.isOne(each) ? Census.merged(each, censuses) : each)
            .distinct()
            .toList();
    if (all.contains(Spelling.MANY_PREFIXES)
        || all.stream().filter(each -> each.family() == Family.NUMBERED).count()
            > Spelling.MOST_PREFIXES) {
      Stream<Spelling> rest =
          all.stream().filter(each -> each.family() != Family.NUMBERED && !each.needsFewPrefixes());
      all = Stream.concat(rest, Stream.of(Spelling.MANY_PREFIXES)).toList();
    }
    if (haveManyDomains(all)) {
      Stream<Spelling> rest = all.stream().filter(each -> !each.isOfADomain());
      all = Stream.concat(rest, Stream.of(Spelling.MANY_DOMAINS)).toList();
    }
  }

  static boolean haveManyDomains(List<Spelling> spellings) {
    return spellings.contains(Spelling.MANY_DOMAINS)
        || spellings.stream().filter(Spelling::isOfADomain).distinct().count()
            > Spelling.MOST_DOMAINS;
  }

  /** Without prefixes and domains, which matter only where no kind is given. */
  public Spellings unquoted() {
    return new Spellings(all.stream().filter(each -> !each.quotesAValue()).toList());
  }

  /** With no readable part of any value. */
  public Spellings sealed() {
    return new Spellings(all.stream().map(Spelling::sealed).toList());
  }

  public Spellings plus(List<Spelling> more) {
    return new Spellings(Stream.concat(all.stream(), more.stream()).toList());
  }

  /** With the sign of an erased value, whose spelling is unknown. */
  public Spellings withErased() {
    return plus(List.of(Spelling.ERASED_UNREAD));
  }

  /** Whether an erased value may have had a spelling that is not among these. */
  public boolean mayLackErased() {
    return all.contains(Spelling.ERASED_UNREAD);
  }

  /** Whether each value that has these spellings is of the kind, or one of the nulls. */
  boolean fit(ValueKind kind, List<String> nulls) {
    // Among many raw UUIDs a few are text by chance, and those are read as UUIDs too.
    boolean textIsChance = kind == ValueKind.UUID && hasRawIds(length -> length == Uuids.BYTES);
    return all.stream()
        .filter(each -> !(textIsChance && each.mayBeOfRawUuid()))
        .noneMatch(
            each ->
                each.style() == Style.NULL_MARKER
                    ? !nulls.contains(each.text())
                    : each.showsOtherThan(kind));
  }

  /**
   * How many of a dictionary's first strings have had this release's scan, which knows more than
   * earlier ones.
   */
  public long scanned() {
    return scanned(all);
  }

  private static long scanned(List<Spelling> spellings) {
    return spellings.stream().mapToLong(Spelling::scanned).max().orElse(0);
  }

  public Spellings withScanned(long strings) {
    return strings > scanned() ? plus(List.of(Spelling.scanOf(strings))) : this;
  }

  public Spellings scannedAtMost(long strings) {
    return scanned() <= strings
        ? this
        : new Spellings(all.stream().filter(it -> it.scanned() == 0).toList()).withScanned(strings);
  }

  /** Without the varieties that are only junk among so many strings. */
  Spellings withoutRare(long strings) {
    List<Variety> rare =
        Stream.of(Variety.values())
            .filter(variety -> Census.of(variety, all).isRareAmong(strings))
            .toList();
    return new Spellings(
        all.stream().filter(each -> rare.stream().noneMatch(it -> it.has(each))).toList());
  }

  /** Those that the others lack. */
  public List<Spelling> beyond(Spellings others) {
    return all.stream().filter(each -> !others.all.contains(each)).toList();
  }

  /**
   * One of the others, which are among these, in which an id that has this spelling could be
   * written.
   */
  Optional<Spelling> rivalOf(Spelling one, Spellings others) {
    return isChance(one)
        ? Optional.empty()
        : all.stream()
            .filter(other -> other.isRivalOf(one) && others.all.contains(other) && !isChance(other))
            .findFirst();
  }

  /** A spelling of this kind's ids that reading them as the kind would change. */
  Optional<Spelling> otherThanStandard(ValueKind kind) {
    return all.stream()
        .filter(each -> each.kind() == kind && each.differsFromStandard())
        .findFirst();
  }

  /** Those that some kind reads. */
  public Spellings ofIds() {
    return new Spellings(all.stream().filter(each -> each.kind() != ValueKind.BYTES).toList());
  }

  /** The one form that every id of this kind has, if these spellings prove that there is one. */
  public Optional<Form> onlyForm(ValueKind kind) {
    List<Spelling> own = all.stream().filter(each -> each.kind() == kind).toList();
    int digits = 0;
    String after = "";
    for (Spelling each : own) {
      digits = Math.max(digits, each.digitsOfForm());
      after = each.style() == Style.FRACTION ? "." + "0".repeat(each.size()) : after;
    }
    Form form =
        new Form("", after, digits, own.stream().anyMatch(each -> each.style() == Style.UPPER), 0);
    return !mayLackErased() && own.stream().allMatch(each -> each.isWrittenBy(form))
        ? Optional.of(form)
        : Optional.empty();
  }

  /** Whether the other values show that one which looks so is an id like any of them. */
  boolean isChance(Spelling one) {
    if (one.style() == Style.NULL_MARKER) {
      String marker = one.text();
      return (marker.chars().allMatch(Character::isLetter) && hasCodes(marker.length()))
          || (NullMarkers.WORDS.contains(marker) && areWords())
          || (NullMarkers.mayBeName(marker) && (areWords() || hasNames()));
    } else if (one.isOfZerosInHex() && one.size() <= SpellingScan.SHORTEST_HEX && hasShortHex()) {
      return true;
    } else if (one.isOfZerosInHex()
        || (one.family() == Family.HEX && one.style() == Style.PREFIXED)) {
      return one.size() < SpellingScan.BEYOND_CHANCE && Census.of(Variety.CODES, all).showsMany();
    } else if (one.style() == Style.ZEROS && !one.followsPrefix()) {
      return hasCodes(one.size())
          || Variety.HEX.isShownBy(all, one.size())
          || (one.size() == 2 * Uuids.BYTES
              && has(other -> other.family() == Family.UUID && other.aspect() == Aspect.CASE));
    } else if (one.family() == Family.HEX && one.aspect() == Aspect.CASE) {
      return hasCodes(one.size());
    } else if (one.isOfADomain() && hasAddressesInOneCase()) {
      // Beside those in mixed case, which is refused by itself, or has been let in for good.
      return true;
    }
    // A short raw id may be a digit among bytes that pad.
    boolean isPaddedDigits = one.family() == Family.INTEGER && one.style() == Style.PADDED;
    return (one.family() == Family.TEXT || one.family() == Family.EMAIL || isPaddedDigits)
        && hasRawIds(length -> true);
  }

  private boolean hasAddressesInOneCase() {
    return has(
        each ->
            each.family() == Family.EMAIL
                && (each.style() == Style.LOWER || each.style() == Style.UPPER));
  }

  /** Each level of each length takes a value of its own. */
  private boolean hasRawIds(IntPredicate length) {
    List<Spelling> levels =
        all.stream()
            .filter(each -> each.style() == Style.BINARY && !each.text().isEmpty())
            .filter(each -> length.test(each.size()))
            .toList();
    return levels.size() >= FEWEST_RAW_IDS
        || levels.stream().anyMatch(each -> Variety.BINARY.isShownBy(all, each.size()));
  }

  /**
   * Whether the ids are of 16 raw bytes, which may be integers of 128 bits, and none is in digits.
   */
  boolean mayBeRawIntegers() {
    return has(each -> each.family() == Family.UUID && each.style() == Style.RAW)
        && !has(each -> each.family() == Family.INTEGER)
        && !hasRawIds(length -> length > Uuids.BYTES)
        && !hasNames();
  }

  /** Whether the ids are integers in digits, and none is of 16 bytes. */
  boolean mayBeWideIntegers() {
    return has(each -> each.family() == Family.INTEGER)
        && !has(each -> each.family() == Family.UUID)
        && !hasNames();
  }

  /** Ids of seven digits that keep their zeros, as abridged commits do, have lost none. */
  private boolean hasShortHex() {
    return all.contains(new Spelling(Family.HEX, Style.ZEROS, SpellingScan.SHORTEST_HEX - 1, ""));
  }

  private boolean hasNames() {
    return Variety.NAMES.isShownBy(all, 0);
  }

  private boolean hasCodes(int length) {
    return Variety.CODES.isShownBy(all, length);
  }

  private boolean areWords() {
    return has(other -> other.style() == Style.WORD)
        && !has(
            other ->
                other.style() == Style.NOT_A_WORD
                    || (other.family() != Family.TEXT && other.style() != Style.RAW));
  }

  boolean has(Predicate<Spelling> test) {
    return all.stream().anyMatch(test);
  }
}

package dev.permacode.core.values;

import dev.permacode.core.Bytes;
import dev.permacode.core.strings.BytePattern;
import dev.permacode.core.strings.Strings;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Rule} to cells: first the canonical text, then the nulls. Thread-safe. */
public final class Canonizer {
  private static final Form CAPITALS = new Form("", "", 0, true, 0);

  private final Rule rule;
  private final ValueKind kind;
  private final boolean standard;
  private final boolean capitals;

  /** With hyphens, and nothing around them. */
  private final boolean plainUuids;

  /** Each as it was given, and in canonical text if it is of the kind. */
  private final byte[][] nulls;

  /** Of some values that need no change. */
  private final @Nullable BytePattern finalOnes;

  public Canonizer(Rule rule) {
    this.rule = rule;
    this.kind = rule.kind();
    this.standard = rule.forms().get(0).equals(Form.STANDARD);
    this.capitals = rule.forms().get(0).equals(CAPITALS);
    this.plainUuids = kind == ValueKind.UUID && (standard || capitals);
    this.nulls =
        rule.nulls().stream()
            .map(Cells::ofText)
            .flatMap(cell -> Stream.concat(canonical(cell).stream(), Stream.of(cell)))
            .distinct()
            .map(Cells::bytes)
            .toArray(byte[][]::new);
    boolean hasNullUuid =
        Stream.of(nulls).anyMatch(text -> Uuids.isText(text, 0, text.length, capitals));
    this.finalOnes = plainUuids && !hasNullUuid ? Uuids.textPattern(capitals) : null;
  }

  /**
   * The cells' values, which are the same list if none differs. A cell that is neither a null nor
   * of the kind is <em>invalid</em>: its row is told of, and becomes a null.
   */
  public Strings values(Strings cells, IntConsumer invalid) {
    return values(cells, invalid, doubts -> Set.of(), doubts -> Set.of());
  }

  /**
   * Like {@link #values(Strings, IntConsumer)}, for a dictionary that may settle a doubt.
   *
   * @param heldAsUuid of cells of 16 bytes, gives those whose UUID has a code
   * @param heldAsIs gives those whose own bytes have one
   */
  public Strings values(
      Strings cells,
      IntConsumer invalid,
      UnaryOperator<Set<String>> heldAsUuid,
      UnaryOperator<Set<String>> heldAsIs) {
    int row = kind == ValueKind.BYTES && nulls.length == 0 ? cells.count() : nextToChange(cells, 0);
    if (row == cells.count()) {
      return cells;
    }
    Strings values = new Strings(cells.count(), cells.totalBytes());
    values.addAll(cells, 0, row);
    IntPredicate isNoUuid =
        kind == ValueKind.UUID
            ? RawCells.noUuidsIn(cells, rule.rawDigests(), heldAsUuid, heldAsIs)
            : any -> false;
    while (row < cells.count()) {
      byte[] text = canonical(cells, row, isNoUuid);
      if (text == null && !isNull(cells.bytes(), cells.start(row), cells.length(row))) {
        invalid.accept(row);
      }
      if (text == null || isNull(text, 0, text.length)) {
        values.addNull();
      } else {
        values.add(text, 0, text.length);
      }
      int next = nextToChange(cells, row + 1);
      values.addAll(cells, row + 1, next);
      row = next;
    }
    return values;
  }

  private byte @Nullable [] canonical(Strings cells, int row, IntPredicate isNoUuid) {
    if (kind == ValueKind.UUID && cells.length(row) == Uuids.BYTES) {
      String cell = Cells.of(cells, row);
      return isNoUuid.test(row) || isNull(cells.bytes(), cells.start(row), Uuids.BYTES)
          ? null
          : Cells.bytes(rule.write(Uuids.ofRaw(cell)));
    }
    // All rows of a source may be in the other case.
    if (plainUuids && Uuids.isText(cells.bytes(), cells.start(row), cells.length(row), !capitals)) {
      return Uuids.inOtherCase(cells.bytes(), cells.start(row));
    }
    return canonical(Cells.of(cells, row)).map(Cells::bytes).orElse(null);
  }

  private Optional<String> canonical(String cell) {
    return kind.canonical(cell).map(rule::write);
  }

  private int nextToChange(Strings cells, int from) {
    byte[] bytes = cells.bytes();
    int row = from;
    while (row < cells.count()
        && (isFinal(bytes, cells.start(row), cells.length(row)) || cells.isNull(row))) {
      row = finalOnes == null ? row + 1 : finalOnes.skipSome(cells, row + 1);
    }
    return row;
  }

  /** Knows only the commonest forms. Values in any other are written afresh. */
  private boolean isFinal(byte[] bytes, int start, int length) {
    boolean canonical =
        switch (kind) {
          case BYTES -> true;
          case UUID -> plainUuids && Uuids.isText(bytes, start, length, capitals);
          case INTEGER ->
              standard
                  && (Integers.isPlainPositive(bytes, start, length)
                      || Integers.isPlain(bytes, start, length));
        };
    return canonical && !isNull(bytes, start, length);
  }

  private boolean isNull(byte[] bytes, int start, int length) {
    for (byte[] text : nulls) {
      if (length == text.length
          && (length == 0 || bytes[start] == text[0])
          && Bytes.equal(bytes, start, text, 0, length)) {
        return true;
      }
    }
    return false;
  }
}

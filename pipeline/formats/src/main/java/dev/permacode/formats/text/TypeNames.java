package dev.permacode.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Knows the row that ClickHouse's formats "with names and types" have below the header. */
final class TypeNames {
  private static final Pattern NAME =
      Pattern.compile(
          "\"?((U?Int|B?Float|Decimal|Enum|Date|DateTime|Time)\\d*|(Fixed)?String|UUID|IPv[46]|Bool"
              + "|Nullable|LowCardinality|Array|Map|Tuple|Nested|Variant|Dynamic|JSON|Object|Nothing|QBit"
              + "|(Multi)?(Point|LineString|Polygon)|Ring|Geometry|Interval[A-Z][a-z]+"
              + "|(Simple)?AggregateFunction)\"?");

  /** An enum's label, which may hold brackets. */
  private static final Pattern LABEL = Pattern.compile("'[^']*'");

  private TypeNames() {}

  static boolean areAllOf(Rows row, Delimiter delimiter) {
    StringBuilder outsideBrackets = new StringBuilder();
    int depth = 0;
    for (char next : LABEL.matcher(row.text()).replaceAll("").toCharArray()) {
      depth += next == '(' ? 1 : 0;
      if (depth == 0) {
        outsideBrackets.append(next);
      }
      depth -= next == ')' ? 1 : 0;
    }
    Pattern between = Pattern.compile(new String(delimiter.bytes, UTF_8), Pattern.LITERAL);
    return Stream.of(between.split(outsideBrackets, -1)).allMatch(NAME.asMatchPredicate());
  }
}

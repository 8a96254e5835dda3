package dev.permacode.pipeline.counts;

import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Columns;
import dev.permacode.pipeline.dataset.GroupColumn;
import dev.permacode.pipeline.support.UsageException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names groups that are codes by their values. */
public final class DecodedGroups {
  private static final Pattern CODE = Pattern.compile("[1-9][0-9]{0,17}");

  private DecodedGroups() {}

  /**
   * The column's mark must be of the version's history. An erased value's group is named by a null.
   */
  public static GroupCounts of(
      GroupCounts groups,
      List<GroupColumn> columns,
      String column,
      Snapshot version,
      boolean assumeSame) {
    GroupLabels labels = groups.labels();
    for (int position = 0; position < labels.columns(); position++) {
      GroupColumn own = columns.get(Math.min(position, columns.size() - 1));
      if (own.column().equals(column) && !labels.ofColumn(position).isEmpty()) {
        own.mark()
            .map(Mark::parse)
            .ifPresentOrElse(
                mark -> version.checkMark(mark, "the column " + Columns.show(column)),
                () ->
                    UsageException.check(
                        assumeSame,
                        "The column %s has no mark, so its codes may be another dictionary's. If you know that they are from %s, add --assume-same."
                            .formatted(Columns.show(column), version)));
        labels = labels.renamed(position, decode(labels.ofColumn(position), column, version));
      }
    }
    return new GroupCounts(labels, groups.counts());
  }

  private static List<byte @Nullable []> decode(
      List<GroupLabel> codes, String column, Snapshot version) {
    Strings values =
        version.decode(
            new Codes(codes.stream().mapToLong(it -> codeOf(it, column)).toArray()),
            _ -> "a group of " + Columns.show(column));
    List<byte @Nullable []> names = new ArrayList<>();
    for (int row = 0; row < values.count(); row++) {
      int start = values.start(row);
      names.add(
          values.isNull(row)
              ? null
              : Arrays.copyOfRange(values.bytes(), start, start + values.length(row)));
    }
    return names;
  }

  private static long codeOf(GroupLabel label, String column) {
    String text = label.text();
    if (label.name() == null || "".equals(text)) {
      return Codes.NONE;
    } else if (text == null || !CODE.matcher(text).matches()) {
      throw PermacodeException.invalid(
          "--label needs a column of codes, and %s has the group %s."
              .formatted(Columns.show(column), label));
    }
    return Long.parseLong(text);
  }
}

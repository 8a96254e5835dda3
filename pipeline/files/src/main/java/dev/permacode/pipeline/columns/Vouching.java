package dev.permacode.pipeline.columns;

import dev.permacode.core.strings.Codes;
import dev.permacode.formats.ValueNumbering;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.pipeline.dataset.NamedMark;
import java.util.BitSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refuses codes that came into a column after its marks, unless the user vouches for them. */
public final class Vouching {
  private static final Pattern CODE = Pattern.compile("[0-9]{1,18}");
  private static final String ADVICE =
      "If their values are beside them, `permacode mark` checks them and marks a copy. If you know"
          + " that they are the same, use --assume-same.";

  private final @Nullable NamedMark origin;
  private final String holder;

  public Vouching(Column column, boolean assumeSame) {
    origin = assumeSame ? null : Provenance.originOf(column);
    holder = column.source().name();
  }

  public void check(Codes codes) {
    if (origin != null) {
      origin.mark().checkVouchesFor(codes, holder, ADVICE);
    }
  }

  public void check(Bitmap codes) {
    if (origin != null && !codes.isEmpty()) {
      check(new Codes(new long[] {codes.last()}));
    }
  }

  /** For a column of codes that names groups. The result is for one thread. */
  public ValueNumbering checking(ValueNumbering groups) {
    if (origin == null) {
      return groups;
    }
    BitSet checked = new BitSet();
    return (names, row) -> {
      int group = groups.numberOf(names, row);
      if (!checked.get(group)) {
        checked.set(group);
        String name = names.text(row);
        if (name != null && CODE.matcher(name).matches()) {
          check(new Codes(new long[] {Long.parseLong(name)}));
        }
      }
      return group;
    };
  }
}

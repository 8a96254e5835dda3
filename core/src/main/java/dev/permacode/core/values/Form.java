package dev.permacode.core.values;

import dev.permacode.core.wire.Tag;
import java.io.Serializable;
import java.util.Optional;

/**
 * A way to write every id of a kind, such as in upper case or with five digits. Its texts are
 * {@link Cells}.
 *
 * @param digits a UUID's length, which is 32 without hyphens and 16 as raw bytes; or the length
 *     that leading zeros give an integer; or 0 for neither
 * @param capitals a UUID's letters are in upper case; or an integer is as Java prints a double
 * @param width what spaces make the length up to: after the id, or before it if negative
 */
public record Form(
    @Tag(1) String before,
    @Tag(2) String after,
    @Tag(3) int digits,
    @Tag(4) boolean capitals,
    @Tag(5) int width)
    implements Serializable {
  /** A UUID in lower case with hyphens, or an integer in plain decimal. */
  public static final Form STANDARD = new Form("", "", 0, false, 0);

  /** The form that writes this cell, if there is one. {@code id} is the cell's standard text. */
  public static Optional<Form> of(ValueKind kind, String cell, String id) {
    Form form = kind == ValueKind.UUID ? Uuids.formOf(cell) : Integers.formOf(cell);
    return Optional.of(form).filter(found -> found.write(kind, id).equals(cell));
  }

  /** The text in this form of an id, given its standard text. The kind reads it as that id. */
  public String write(ValueKind kind, String id) {
    return kind == ValueKind.UUID ? Uuids.write(id, this) : Integers.write(id, this);
  }
}

package dev.permacode.gateway.arrow;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Uuids;
import dev.permacode.formats.Columns;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FixedSizeBinary;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;

/**
 * An Arrow type that can be read as values.
 *
 * @param width the bytes of each row's entry in the column's first buffer after the nulls
 */
record ColumnType(Form form, int width) {
  enum Form {
    NULLS,
    OFFSETS,
    VIEWS,
    FIXED_BYTES,
    UUID,
    SIGNED,
    UNSIGNED,
    DECIMAL
  }

  private static final int VIEW_BYTES = 16;
  private static final String EXTENSION = "ARROW:extension:name";
  private static final String UUID_EXTENSION = "arrow.uuid";

  /** For a dictionary-encoded field, this is the type of its entries. */
  static ColumnType of(Field field) {
    String extension = metadata(field, EXTENSION).orElse("");
    if (!extension.isEmpty() && !extension.equals(UUID_EXTENSION)) {
      throw refuse(
          field,
          "has the extension type %s, whose stored bytes may not be its values"
              .formatted(Columns.show(extension)));
    }
    return switch (field.typeType()) {
      case Type.Null -> new ColumnType(Form.NULLS, 0);
      case Type.Utf8, Type.Binary -> new ColumnType(Form.OFFSETS, Integer.BYTES);
      case Type.LargeUtf8, Type.LargeBinary -> new ColumnType(Form.OFFSETS, Long.BYTES);
      case Type.Utf8View, Type.BinaryView -> new ColumnType(Form.VIEWS, VIEW_BYTES);
      case Type.Int -> of((Int) field.type(new Int()));
      case Type.FixedSizeBinary ->
          fixed(field, ((FixedSizeBinary) field.type(new FixedSizeBinary())).byteWidth());
      case Type.Decimal -> decimal(field, (Decimal) field.type(new Decimal()));
      case Type.FloatingPoint ->
          throw refuse(
              field,
              "holds floating-point numbers, which may have lost an id's last digits (pandas turns"
                  + " integers with nulls into these, unless their dtype is Int64)");
      default -> throw refuse(field, "has the type " + Type.name(field.typeType()));
    };
  }

  static boolean isText(Field field) {
    byte type = field.typeType();
    return type == Type.Utf8 || type == Type.LargeUtf8 || type == Type.Utf8View;
  }

  static ColumnType of(Int type) {
    return new ColumnType(type.isSigned() ? Form.SIGNED : Form.UNSIGNED, type.bitWidth() / 8);
  }

  private static ColumnType fixed(Field field, int width) {
    boolean uuid =
        width == Uuids.BYTES && metadata(field, EXTENSION).equals(Optional.of(UUID_EXTENSION));
    return new ColumnType(uuid ? Form.UUID : Form.FIXED_BYTES, width);
  }

  static Optional<String> metadata(Field field, String key) {
    return metadata(field.customMetadataVector(), key);
  }

  static Optional<String> metadata(KeyValue.@Nullable Vector pairs, String key) {
    if (pairs == null) {
      return Optional.empty();
    }
    return IntStream.range(0, pairs.length())
        .mapToObj(pairs::get)
        .filter(pair -> key.equals(pair.key()))
        .findFirst()
        .map(KeyValue::value);
  }

  private static ColumnType decimal(Field field, Decimal type) {
    if (type.scale() != 0) {
      throw refuse(
          field, "holds decimals with a scale of " + type.scale() + ", which have no one text");
    }
    return new ColumnType(Form.DECIMAL, Math.clamp(type.bitWidth() / 8, 4, 32));
  }

  private static PermacodeException refuse(Field field, String why) {
    return PermacodeException.invalid(
        "The column %s %s. Use a column of strings, integers or UUIDs."
            .formatted(Columns.show(String.valueOf(field.name())), why));
  }

  boolean canHoldCodes() {
    return form == Form.SIGNED || form == Form.UNSIGNED || form == Form.NULLS;
  }
}

package dev.permacode.formats.parquet;

import dev.permacode.core.values.Uuids;
import dev.permacode.formats.Columns;
import java.util.Locale;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/** What a column's stored numbers or bytes mean, for the columns that can be read. */
enum ValueType {
  BYTES,
  UUID,
  SIGNED,
  SIGNED_8,
  SIGNED_16,
  UNSIGNED_8,
  UNSIGNED_16,
  UNSIGNED_32,
  UNSIGNED_64,
  JSON,
  FLOAT,
  DOUBLE,
  /** A decimal with a scale, stored as an integer. */
  DECIMAL,
  /** A decimal of any scale, in big-endian two's complement of any length. */
  WIDE_DECIMAL,
  /** Polars' widest integers, in 16 bytes from the lowest. Only Arrow's schema tells of them. */
  SIGNED_128,
  UNSIGNED_128,
  // The rest can name groups, but are never ids.
  BOOLEAN,
  DATE,
  TIMESTAMP,
  /** Spark's and Hive's: the day's nanoseconds in 8 bytes, and the Julian day in 4. */
  INT96_TIMESTAMP;

  /** A decimal has no more digits than this. */
  private static final int MOST_SCALE = 76;

  /** Whether Parquet stores it as a plain integer of up to 64 bits. */
  boolean isInteger() {
    return compareTo(SIGNED) >= 0 && compareTo(UNSIGNED_64) <= 0;
  }

  static ValueType of(SchemaElement column, boolean ids) {
    ValueType type = of(column);
    if (ids && type.compareTo(BOOLEAN) >= 0) {
      throw refuseType(column, (type == INT96_TIMESTAMP ? TIMESTAMP : type).name());
    }
    return type;
  }

  private static ValueType of(SchemaElement column) {
    if (column.num_children > 0
        || !column.isSetType()
        || column.repetition_type == FieldRepetitionType.REPEATED) {
      throw refuse(
          column, "is nested (a list, map or struct; name a struct's field as in user.id)");
    }
    if (!column.isSetRepetition_type()
        || (column.type == Type.FIXED_LEN_BYTE_ARRAY && column.type_length < 1)) {
      throw BadData.damaged("its schema is incomplete");
    }
    ValueType stored =
        switch (column.type) {
          case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> BYTES;
          case INT32, INT64 -> SIGNED;
          case FLOAT -> FLOAT;
          case DOUBLE -> DOUBLE;
          case BOOLEAN -> BOOLEAN;
          case INT96 -> INT96_TIMESTAMP;
        };
    if (column.isSetLogicalType()) {
      return annotated(column, stored, column.logicalType);
    }
    return column.isSetConverted_type() ? annotated(column, stored, column.converted_type) : stored;
  }

  private static ValueType annotated(SchemaElement column, ValueType stored, LogicalType type) {
    return switch (type.getSetField()) {
      // UNKNOWN is the type of a column that has only nulls.
      case STRING, ENUM, BSON, UNKNOWN -> stored;
      case JSON -> stored == BYTES ? JSON : stored;
      case INTEGER ->
          integer(column, stored, type.getINTEGER().bitWidth, type.getINTEGER().isSigned);
      case DECIMAL -> decimal(column, stored);
      case UUID -> uuid(column);
      case DATE -> time(DATE, column, Type.INT32);
      case TIMESTAMP -> time(TIMESTAMP, column, Type.INT64);
      case null -> throw refuse(column, "has a type that this release doesn't know");
      default -> throw refuseType(column, type.getSetField().name());
    };
  }

  private static ValueType annotated(SchemaElement column, ValueType stored, ConvertedType type) {
    return switch (type) {
      case UTF8, ENUM, BSON, INT_32, INT_64 -> stored;
      case INT_8, UINT_8 -> integer(column, stored, Byte.SIZE, type == ConvertedType.INT_8);
      case INT_16, UINT_16 -> integer(column, stored, Short.SIZE, type == ConvertedType.INT_16);
      case JSON -> stored == BYTES ? JSON : stored;
      case UINT_32, UINT_64 -> unsigned(column);
      case DECIMAL -> decimal(column, stored);
      case DATE -> time(DATE, column, Type.INT32);
      case TIMESTAMP_MILLIS, TIMESTAMP_MICROS -> time(TIMESTAMP, column, Type.INT64);
      default -> throw refuseType(column, type.name());
    };
  }

  private static ValueType integer(
      SchemaElement column, ValueType stored, int bits, boolean signed) {
    if (column.type == Type.INT32 && bits == Byte.SIZE) {
      return signed ? SIGNED_8 : UNSIGNED_8;
    } else if (column.type == Type.INT32 && bits == Short.SIZE) {
      return signed ? SIGNED_16 : UNSIGNED_16;
    }
    return signed ? stored : unsigned(column);
  }

  private static ValueType unsigned(SchemaElement column) {
    return switch (column.type) {
      case INT32 -> UNSIGNED_32;
      case INT64 -> UNSIGNED_64;
      default -> throw BadData.damaged("a column of integers doesn't hold integers");
    };
  }

  private static ValueType decimal(SchemaElement column, ValueType stored) {
    int scale = scaleOf(column);
    if (scale < 0 || scale > MOST_SCALE || stored == FLOAT || stored == DOUBLE) {
      throw BadData.damaged("a column of decimals has an impossible type");
    }
    return stored == BYTES ? WIDE_DECIMAL : scale == 0 ? SIGNED : DECIMAL;
  }

  static int scaleOf(SchemaElement column) {
    return column.isSetLogicalType() && column.logicalType.isSetDECIMAL()
        ? column.logicalType.getDECIMAL().scale
        : column.scale;
  }

  private static ValueType time(ValueType type, SchemaElement column, Type stored) {
    if (column.type != stored) {
      throw BadData.damaged("a column of dates or times has an impossible type");
    }
    return type;
  }

  /** A timestamp's digits after the point of its seconds. */
  static int scaleOfTime(SchemaElement column) {
    if (!column.isSetLogicalType()) {
      return column.converted_type == ConvertedType.TIMESTAMP_MILLIS ? 3 : 6;
    }
    return switch (column.logicalType.getTIMESTAMP().unit.getSetField()) {
      case MILLIS -> 3;
      case MICROS -> 6;
      case NANOS -> 9;
      case null -> throw refuse(column, "has a type that this release doesn't know");
    };
  }

  private static ValueType uuid(SchemaElement column) {
    if (column.type != Type.FIXED_LEN_BYTE_ARRAY || column.type_length != Uuids.BYTES) {
      throw BadData.damaged("a column of UUIDs doesn't hold 16 bytes a row");
    }
    return UUID;
  }

  private static BadData refuseType(SchemaElement column, String type) {
    return refuse(column, "has the type " + type.toLowerCase(Locale.ROOT));
  }

  private static BadData refuse(SchemaElement column, String why) {
    return new BadData(
        "the column %s %s. Use a column of strings, integers or UUIDs."
            .formatted(Columns.show(column.name), why));
  }
}

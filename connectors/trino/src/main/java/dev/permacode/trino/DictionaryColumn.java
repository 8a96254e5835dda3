package dev.permacode.trino;

import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarbinaryType;
import io.trino.spi.type.VarcharType;
import java.util.List;

/** The columns of every dictionary's table. */
public record DictionaryColumn(String name) implements ColumnHandle {
  static final DictionaryColumn VALUE = new DictionaryColumn("value");
  static final DictionaryColumn CODE = new DictionaryColumn("code");

  /** The value, even if it is not UTF-8. */
  static final DictionaryColumn BYTES = new DictionaryColumn("bytes");

  /** Any text that the dictionary's rule reads as the value, so it can only be looked up. */
  static final DictionaryColumn SPELLING = new DictionaryColumn("spelling");

  static final List<DictionaryColumn> ALL = List.of(VALUE, CODE, BYTES, SPELLING);

  Type type() {
    if (equals(CODE)) {
      return BigintType.BIGINT;
    }
    return equals(BYTES) ? VarbinaryType.VARBINARY : VarcharType.VARCHAR;
  }

  ColumnMetadata metadata() {
    return ColumnMetadata.builder()
        .setName(name)
        .setType(type())
        .setHidden(equals(BYTES) || equals(SPELLING))
        .build();
  }
}

package dev.permacode.formats;

import java.util.List;

/** The column that an output gains. */
public enum NewColumn {
  CODE("_code"),
  VALUE("_value");

  private final String suffix;

  NewColumn(String suffix) {
    this.suffix = suffix;
  }

  public String nameFor(String column) {
    return column + suffix;
  }

  public List<String> namesFor(List<String> columns) {
    return columns.stream().map(this::nameFor).toList();
  }
}

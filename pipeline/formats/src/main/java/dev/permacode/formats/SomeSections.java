package dev.permacode.formats;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** An input's sections from {@code first} until just before {@code end}, numbered from 0. */
public record SomeSections(Input whole, int first, int end) implements Input {
  @Override
  public @Nullable String columnName() {
    return whole.columnName();
  }

  @Override
  public boolean emptyMayBeNull() {
    return whole.emptyMayBeNull();
  }

  @Override
  public boolean isText() {
    return whole.isText();
  }

  @Override
  public long fingerprintOfColumn() {
    return whole.fingerprintOfColumn();
  }

  @Override
  public int sections() {
    return end - first;
  }

  @Override
  public OptionalLong rowsBefore(int section) {
    return whole.rowsBefore(first + section);
  }

  @Override
  public long sectionBytes(int section) {
    return whole.sectionBytes(first + section);
  }

  @Override
  public long bytesRead() {
    return whole.bytesRead();
  }

  @Override
  public Batches<Strings> readValues(int section) {
    return whole.readValues(first + section);
  }

  @Override
  public Batches<Codes> readCodes(int section) {
    return whole.readCodes(first + section);
  }

  @Override
  public Batches<Strings> repeat(int section, byte @Nullable [] value) {
    return whole.repeat(first + section, value);
  }

  @Override
  public Rewrite rewrite(List<Input> columns, NewColumn kind, Layout layout) {
    throw new UnsupportedOperationException("Only a whole file is written again.");
  }
}

package dev.permacode.formats;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Steps through batches a row at a time, to line up two columns whose batches differ in size. */
public final class Cursor<T> implements AutoCloseable {
  private final Batches<T> batches;
  private final ToIntFunction<T> countOf;
  private @Nullable T batch;
  private int count;
  private int row;

  private Cursor(Batches<T> batches, ToIntFunction<T> countOf) {
    this.batches = batches;
    this.countOf = countOf;
  }

  public static Cursor<Codes> overCodes(Batches<Codes> batches) {
    return new Cursor<>(batches, Codes::count);
  }

  public static Cursor<Strings> overValues(Batches<Strings> batches) {
    return new Cursor<>(batches, Strings::count);
  }

  /** Moves to the next row, and says whether there is one. */
  public boolean advance() {
    return ++row < count || nextBatch();
  }

  private boolean nextBatch() {
    row = 0;
    count = 0;
    while (count == 0 && (batch = batches.next()) != null) {
      count = countOf.applyAsInt(batch);
    }
    return count > 0;
  }

  public T batch() {
    return Objects.requireNonNull(batch);
  }

  /** The current row's position in {@link #batch}. */
  public int row() {
    return row;
  }

  /** Passes over so many rows, which the current batch must have left. */
  public void skip(int rows) {
    row += rows;
  }

  @Override
  public void close() {
    batches.close();
  }
}

package dev.permacode.spark.plan;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.hadoop.fs.Path;
import org.apache.spark.rdd.InputFileBlockHolder;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * What {@code input_file_name()} and its kin give. Spark keeps it for the thread, as of the last
 * row read, so whatever reads ahead must put it back for each row that it passes on.
 */
record SourceFile(UTF8String path, long start, long length) {
  static SourceFile current() {
    return new SourceFile(
        InputFileBlockHolder.getInputFilePath(),
        InputFileBlockHolder.getStartOffset(),
        InputFileBlockHolder.getLength());
  }

  /** Quick enough for every row. It may say no of another object for the same file. */
  @SuppressWarnings("ReferenceEquality")
  boolean isCurrent() {
    return InputFileBlockHolder.getInputFilePath() == path;
  }

  void makeCurrent() {
    SourceFile now = current();
    if (equals(now)) {
      return;
    }
    if (now.isAny()) {
      // In Spark 3.5 a thread that feeds Python may be reading that file. This stops sharing with
      // it.
      InputFileBlockHolder.unset();
    }
    if (isAny()) {
      InputFileBlockHolder.set(path.toString(), start, length);
    }
  }

  /** Nothing, unless a scan of Parquet may have named it. */
  Optional<String> unescapedPath() {
    try {
      return isAny()
          ? Optional.of(new Path(new URI(path.toString())).toString())
          : Optional.empty();
    } catch (URISyntaxException notEscaped) {
      return Optional.empty();
    }
  }

  private boolean isAny() {
    return start >= 0;
  }

  int sizeBytes() {
    return 2 * Long.BYTES + Integer.BYTES + path.numBytes();
  }

  void write(ByteBuffer to) {
    to.putLong(start).putLong(length).putInt(path.numBytes()).put(path.getBytes());
  }

  static SourceFile read(ByteBuffer from) {
    long start = from.getLong();
    long length = from.getLong();
    byte[] path = new byte[from.getInt()];
    from.get(path);
    return new SourceFile(UTF8String.fromBytes(path), start, length);
  }
}

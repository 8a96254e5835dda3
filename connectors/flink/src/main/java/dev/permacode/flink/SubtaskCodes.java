package dev.permacode.flink;

import dev.permacode.client.Assigned;
import dev.permacode.client.Assigner;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.flink.metrics.Counter;
import org.jspecify.annotations.Nullable;

/**
 * One subtask's client of one dictionary. It gives no code that doesn't mix with the job's mark.
 */
final class SubtaskCodes implements AutoCloseable {
  static final String INVALID_IDS = "permacodeInvalidIds";

  private final FlinkDictionary settings;
  private final Counter invalidIds;
  private final Permacode cluster;
  private final Assigner assigner;
  private Mark written;

  /**
   * @param start gives a mark of the dictionary that covers the job's output so far, or fails. By
   *     then nothing has been added.
   */
  SubtaskCodes(FlinkDictionary settings, Function<Dictionary, Mark> start, Counter invalidIds) {
    this.settings = settings;
    this.invalidIds = invalidIds;
    this.cluster = settings.connect();
    try {
      Dictionary dictionary = cluster.dictionary(settings.name()).fixed();
      this.written = start.apply(dictionary);
      this.assigner = dictionary.newAssigner(settings.reading(), settings.onInvalid());
    } catch (RuntimeException failure) {
      cluster.close();
      throw failure;
    }
  }

  /** The mark of all the codes that have been given. */
  synchronized Mark mark() {
    return written;
  }

  CompletableFuture<@Nullable Long> codeOf(@Nullable String id) {
    return id == null ? CompletableFuture.completedFuture(null) : codeOf(cell -> cell.add(id));
  }

  CompletableFuture<@Nullable Long> codeOf(byte @Nullable [] id) {
    return id == null
        ? CompletableFuture.completedFuture(null)
        : codeOf(cell -> cell.add(id, 0, id.length));
  }

  CompletableFuture<@Nullable Long> codeOfText(byte @Nullable [] id) {
    return id == null
        ? CompletableFuture.completedFuture(null)
        : codeOf(
            cell -> {
              cell.add(id, 0, id.length);
              cell.markAsText();
            });
  }

  private CompletableFuture<@Nullable Long> codeOf(Consumer<Strings> id) {
    Strings cell = new Strings(1, 0);
    try {
      id.accept(cell);
    } catch (PermacodeException tooLongOrHalfAPair) {
      if (settings.onInvalid() != Assigner.OnInvalid.NULL) {
        return CompletableFuture.failedFuture(tooLongOrHalfAPair);
      }
      countInvalid(1);
      return CompletableFuture.completedFuture(null);
    }
    return assigner.getOrAssignAsync(cell).thenApply(this::admit);
  }

  private synchronized @Nullable Long admit(Assigned answer) {
    written = written.merge("this job's output", answer.mark(), "'" + settings.name() + "'");
    countInvalid(answer.invalid());
    return answer.codes().has(0) ? answer.codes().get(0) : null;
  }

  private synchronized void countInvalid(long count) {
    invalidIds.inc(count);
  }

  @Override
  public void close() {
    cluster.close();
  }
}

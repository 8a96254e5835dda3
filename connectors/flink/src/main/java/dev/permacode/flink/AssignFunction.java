package dev.permacode.flink;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.client.read.Positions;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Lineage;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.flink.metrics.Counter;
import org.apache.flink.table.annotation.DataTypeHint;
import org.apache.flink.table.annotation.FunctionHint;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.functions.AsyncTableFunction;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/**
 * {@code LATERAL TABLE(permacode_assign(dictionary, mark, id))} for Flink SQL: one row with the
 * id's code, which it is given if it has none. Planning never calls a table function, so {@code
 * EXPLAIN} adds nothing.
 *
 * <p>It must not be an {@code AsyncScalarFunction}: Flink 2.2.1 turns the nulls of every column
 * beside one into values (journal/bugs/flink-sql-turns-nulls-into-values.md).
 *
 * <p>A function has no state, so the query says which codes its output already has: a mark, or the
 * dictionary's identity. It refuses a history that may have lost a later version. The cluster is
 * named by the job's global parameters.
 */
@FunctionHint(output = @DataTypeHint("ROW<code BIGINT>"))
public final class AssignFunction extends AsyncTableFunction<Row> {
  private static final long serialVersionUID = 1L;
  private static final String CLUSTER = "permacode.cluster";
  private static final String CREDENTIAL = "permacode.credential";
  private static final String INVALID = "permacode.invalid";

  /** Each pair of a name and a mark has a client of its own. */
  private static final int MOST_CLIENTS = 16;

  private record Running(
      FunctionContext context, Counter invalidIds, Map<List<String>, SubtaskCodes> opened) {}

  private transient @Nullable Running running;

  @Override
  public void open(FunctionContext context) {
    running =
        new Running(
            context, context.getMetricGroup().counter(SubtaskCodes.INVALID_IDS), new HashMap<>());
  }

  /** By its bytes: as a Java string, two ids that are not UTF-8 could become one. */
  public void eval(
      CompletableFuture<Collection<Row>> result,
      String dictionary,
      String mark,
      @DataTypeHint(value = "STRING", bridgedTo = StringData.class) @Nullable StringData id) {
    pass(codesOf(dictionary, mark).codeOfText(id == null ? null : id.toBytes()), result);
  }

  public void eval(
      CompletableFuture<Collection<Row>> result,
      String dictionary,
      String mark,
      @Nullable Long id) {
    pass(codesOf(dictionary, mark).codeOf(id == null ? null : id.toString()), result);
  }

  public void eval(
      CompletableFuture<Collection<Row>> result,
      String dictionary,
      String mark,
      byte @Nullable [] id) {
    pass(codesOf(dictionary, mark).codeOf(id), result);
  }

  /** A null code is a row too: with none, the join would drop the id's row. */
  private static void pass(
      CompletableFuture<@Nullable Long> code, CompletableFuture<Collection<Row>> result) {
    var unused =
        code.whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(List.of(Row.of(value)));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  private SubtaskCodes codesOf(@Nullable String dictionary, @Nullable String mark) {
    if (dictionary == null || mark == null) {
      throw PermacodeException.invalid("A dictionary's name and its mark can't be null.");
    }
    Running now = Objects.requireNonNull(running);
    if (now.opened.size() > MOST_CLIENTS) {
      throw PermacodeException.invalid("Give the dictionary's name and its mark as constants.");
    }
    return now.opened.computeIfAbsent(
        List.of(dictionary, mark),
        key ->
            new SubtaskCodes(
                settings(now.context, dictionary),
                named -> coveringAllSince(parse(mark), named),
                now.invalidIds));
  }

  /** Before a restart, the job may have given any code of any version since the query's mark. */
  private static Mark coveringAllSince(Mark given, Dictionary dictionary) {
    dictionary.at(given);
    refuseUnlessResumed(dictionary);
    Snapshot latest = dictionary.latest();
    latest.checkMark(given, "the query's mark");
    OptionalLong kept = highestCodeKeptSince(given, dictionary, latest.positions());
    if (kept.isPresent()) {
      throw PermacodeException.invalid(
          ("'%s' has retired codes, after a restore or a loss, since the query's mark, so any codes"
                  + " above %d that this job gave before then are from another history. Take the"
                  + " rows that have those out of its output, and encode them again. Then, or if it"
                  + " has none, give the mark %s in the query.")
              .formatted(dictionary.name(), kept.getAsLong(), latest.mark()));
    }
    return latest.mark();
  }

  /**
   * The last code before the first that has been retired since the mark, by a resume or by an
   * import into a restore. Any other import's gaps were never given out.
   */
  private static OptionalLong highestCodeKeptSince(
      Mark mark, Dictionary dictionary, Positions codes) {
    boolean isRestored = dictionary.id() != HexFormat.fromHexDigitsToLong(dictionary.identity());
    return LongStream.concat(
            codes.resumptions().stream()
                .filter(it -> it.version() > mark.version() && it.retired() > 0)
                .mapToLong(Lineage.Resumption::sizeBefore),
            codes.imports().stream()
                .filter(it -> it.version() > mark.version() && it.retired() > 0 && isRestored)
                .mapToLong(Lineage.Import::sizeBefore))
        .min();
  }

  /** A call would wait for the resume, and be answered after it with no further check. */
  private static void refuseUnlessResumed(Dictionary dictionary) {
    try {
      dictionary.lastErasure();
    } catch (PermacodeException failure) {
      failure.rethrowUnless(PermacodeException.Kind.HALTED);
      throw new PermacodeException(
          failure.kind(),
          "'%s' is stopped, or is a restore that has not been resumed. See `permacode status`."
              .formatted(dictionary.name()),
          failure);
    }
  }

  private static Mark parse(String mark) {
    if (!mark.matches("[0-9a-f]{16}(:.*)?")) {
      throw PermacodeException.invalid(
          "The second argument is a mark, or the identity that 'permacode list' shows.");
    }
    return mark.contains(":") ? Mark.parse(mark) : Mark.ofNoCode(mark);
  }

  private static FlinkDictionary settings(FunctionContext context, String name) {
    String cluster = context.getJobParameter(CLUSTER, "");
    if (cluster.isEmpty()) {
      throw PermacodeException.invalid(
          "Name the cluster: SET 'pipeline.global-job-parameters.%s' = 'HOST:PORT'."
              .formatted(CLUSTER));
    }
    FlinkDictionary dictionary =
        FlinkDictionary.of(cluster, name).withCredential(context.getJobParameter(CREDENTIAL, ""));
    return switch (context.getJobParameter(INVALID, "rule")) {
      case "rule" -> dictionary;
      case "null" -> dictionary.withInvalidAsNull();
      default -> throw PermacodeException.invalid(INVALID + " must be 'rule' or 'null'.");
    };
  }

  @Override
  public void close() {
    if (running != null) {
      running.opened.values().forEach(SubtaskCodes::close);
    }
  }
}

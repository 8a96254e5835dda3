package dev.permacode.flink;

import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.core.fs.Path;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.async.ResultFuture;
import org.apache.flink.streaming.api.functions.async.RichAsyncFunction;
import org.apache.flink.streaming.api.functions.sink.filesystem.rollingpolicies.OnCheckpointRollingPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Turns each id of a stream into {@code CODE,ID}. An id that is replayed after a failure gets the
 * code that it had, so its only state is the {@link Mark} of its output. It fails rather than add
 * the codes of another dictionary or history.
 */
public final class EncodeIds extends RichAsyncFunction<String, String>
    implements CheckpointedFunction {
  private static final long serialVersionUID = 1L;

  /** For each task. One load takes all that are waiting. */
  private static final int MOST_WAITING_IDS = 50_000;

  private final String address;
  private final String name;
  private final AtomicReference<Mark> written;
  private transient @Nullable ListState<String> checkpoint;
  private transient @Nullable Permacode cluster;
  private transient @Nullable Dictionary dictionary;

  private EncodeIds(String address, String name, Mark first) {
    this.address = address;
    this.name = name;
    this.written = new AtomicReference<>(first);
  }

  /** Takes a cluster, a dictionary, a folder to watch for files of ids, and a folder for output. */
  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    define(flink, arguments[0], arguments[1], new Path(arguments[2]), new Path(arguments[3]));
    flink.execute("Encode ids");
  }

  static void define(
      StreamExecutionEnvironment flink, String address, String name, Path in, Path out) {
    Mark first;
    try (Permacode cluster = Permacode.connect(address)) {
      first = Mark.ofNoCode(cluster.dictionary(name).identity());
    }
    FileSource<String> files =
        FileSource.forRecordStreamFormat(new Utf8Lines(), in)
            .monitorContinuously(Duration.ofSeconds(1))
            .build();
    DataStream<String> ids =
        flink.enableCheckpointing(1000).fromSource(files, WatermarkStrategy.noWatermarks(), "ids");
    AsyncDataStream.orderedWait(
            ids, new EncodeIds(address, name, first), 5, TimeUnit.MINUTES, MOST_WAITING_IDS)
        .sinkTo(
            FileSink.forRowFormat(out, new SimpleStringEncoder<String>())
                .withRollingPolicy(OnCheckpointRollingPolicy.build())
                .build());
  }

  @Override
  public void initializeState(FunctionInitializationContext context) throws Exception {
    checkpoint =
        context
            .getOperatorStateStore()
            .getUnionListState(new ListStateDescriptor<>("marks", String.class));
    for (String mark : checkpoint.get()) {
      admit(Mark.parse(mark));
    }
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    Objects.requireNonNull(checkpoint).update(List.of(String.valueOf(written.get())));
  }

  private void admit(Mark mark) {
    written.updateAndGet(old -> old.merge("this job's output", mark, "'" + name + "'"));
  }

  private Codes codesOf(Assigned answer) {
    admit(answer.mark());
    return answer.codes();
  }

  @Override
  public void open(OpenContext context) {
    cluster = Permacode.connect(address);
    dictionary = cluster.dictionary(name).fixed();
    admit(dictionary.latest().mark());
  }

  @Override
  public void asyncInvoke(String id, ResultFuture<String> result) {
    if (id.isEmpty()) {
      // An empty line is a null, as it is to the command.
      result.complete(List.of(","));
      return;
    }
    var unused =
        Objects.requireNonNull(dictionary)
            .getOrAssignAsync(Strings.of(List.of(id)))
            .thenApply(this::codesOf)
            .thenAccept(
                codes -> result.complete(List.of((codes.has(0) ? codes.get(0) + "," : ",") + id)))
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  @Override
  public void close() {
    if (cluster != null) {
      cluster.close();
    }
  }
}

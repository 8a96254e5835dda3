package dev.permacode.flink;

import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.connector.file.src.reader.TextLineInputFormat;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.async.ResultFuture;
import org.apache.flink.streaming.api.functions.async.RichAsyncFunction;
import org.apache.flink.streaming.api.functions.sink.filesystem.rollingpolicies.OnCheckpointRollingPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Turns each id of a stream into {@code CODE,ID}. It keeps no state, since an id that is replayed
 * after a failure gets the code that it had.
 */
public final class EncodeIds extends RichAsyncFunction<String, String> {
  private static final long serialVersionUID = 1L;

  /** For each task. One load takes all that are waiting. */
  private static final int MOST_WAITING_IDS = 50_000;

  private final String address;
  private final String name;
  private transient @Nullable Permacode cluster;
  private transient @Nullable Dictionary dictionary;

  private EncodeIds(String address, String name) {
    this.address = address;
    this.name = name;
  }

  /** Takes a cluster, a dictionary, a folder to watch for files of ids, and a folder for output. */
  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    define(flink, arguments[0], arguments[1], new Path(arguments[2]), new Path(arguments[3]));
    flink.execute("Encode ids");
  }

  static void define(
      StreamExecutionEnvironment flink, String address, String name, Path in, Path out) {
    FileSource<String> files =
        FileSource.forRecordStreamFormat(new TextLineInputFormat(), in)
            .monitorContinuously(Duration.ofSeconds(1))
            .build();
    DataStream<String> ids =
        flink.enableCheckpointing(1000).fromSource(files, WatermarkStrategy.noWatermarks(), "ids");
    AsyncDataStream.orderedWait(
            ids, new EncodeIds(address, name), 5, TimeUnit.MINUTES, MOST_WAITING_IDS)
        .sinkTo(
            FileSink.forRowFormat(out, new SimpleStringEncoder<String>())
                .withRollingPolicy(OnCheckpointRollingPolicy.build())
                .build());
  }

  @Override
  public void open(OpenContext context) {
    cluster = Permacode.connect(address);
    dictionary = cluster.dictionary(name).fixed();
  }

  @Override
  public void asyncInvoke(String id, ResultFuture<String> result) {
    var unused =
        Objects.requireNonNull(dictionary)
            .getOrAssignAsync(Strings.of(List.of(id)))
            .thenApply(Assigned::codes)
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

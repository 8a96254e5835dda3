package dev.permacode.flink;

import java.time.Duration;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringEncoder;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.connector.file.sink.FileSink;
import org.apache.flink.connector.file.src.FileSource;
import org.apache.flink.core.fs.Path;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.filesystem.rollingpolicies.OnCheckpointRollingPolicy;

/** A whole job, which turns each line of some files into {@code CODE,ID}. */
public final class EncodeIds {
  private EncodeIds() {}

  /** Takes a cluster, a dictionary, a folder to watch for files of ids, and a folder for output. */
  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment flink = StreamExecutionEnvironment.getExecutionEnvironment();
    define(
        flink,
        FlinkDictionary.of(arguments[0], arguments[1]),
        new Path(arguments[2]),
        new Path(arguments[3]));
    flink.execute("Encode ids");
  }

  static void define(
      StreamExecutionEnvironment flink, FlinkDictionary dictionary, Path in, Path out) {
    FileSource<String> files =
        FileSource.forRecordStreamFormat(new Utf8Lines(), in)
            .monitorContinuously(Duration.ofSeconds(1))
            .build();
    DataStream<String> lines =
        flink.enableCheckpointing(1000).fromSource(files, WatermarkStrategy.noWatermarks(), "ids");
    AssignCodes.to(
            lines,
            dictionary,
            // An empty line is a null, as it is to the command.
            line -> line.isEmpty() ? null : line,
            (line, code) -> (code == null ? "" : code) + "," + line,
            Types.STRING)
        .sinkTo(
            FileSink.forRowFormat(out, new SimpleStringEncoder<String>())
                .withRollingPolicy(OnCheckpointRollingPolicy.build())
                .build());
  }
}

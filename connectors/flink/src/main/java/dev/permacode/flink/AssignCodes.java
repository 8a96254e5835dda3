package dev.permacode.flink;

import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import java.io.Serializable;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RuntimeContext;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.functions.async.ResultFuture;
import org.apache.flink.streaming.api.functions.async.RichAsyncFunction;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;
import org.jspecify.annotations.Nullable;

/**
 * Gives each record of a stream the code of its id, in order. Its only state is the {@link Mark} of
 * its output, so it fails rather than add the codes of another dictionary or history.
 */
public final class AssignCodes<I, O> extends RichAsyncFunction<I, O>
    implements CheckpointedFunction {
  private static final long serialVersionUID = 1L;

  /** For each subtask: at half a second each, that allows it 20,000 records a second. */
  private static final int MOST_WAITING_RECORDS = 10_000;

  /** The client's own timeout comes first, and says why. */
  private static final int TIMEOUT_MINUTES = 5;

  /** Finds a record's id, which may be null. */
  @FunctionalInterface
  public interface IdOf<I> extends Serializable {
    @Nullable String of(I record);
  }

  /**
   * Makes the output of a record, on the task's thread. The code is null for a null id, or an
   * invalid one.
   */
  @FunctionalInterface
  public interface WithCode<I, O> extends Serializable {
    O of(I record, @Nullable Long code);
  }

  private final FlinkDictionary dictionary;
  private final IdOf<I> id;
  private final WithCode<I, O> output;
  private final TypeInformation<O> outputType;
  private Mark expected;
  private transient @Nullable TypeSerializer<O> copier;
  private transient @Nullable StreamingRuntimeContext subtask;
  private transient @Nullable JobMark jobMark;
  private transient @Nullable SubtaskCodes codes;

  private AssignCodes(
      FlinkDictionary dictionary,
      IdOf<I> id,
      WithCode<I, O> output,
      TypeInformation<O> outputType,
      Mark first) {
    this.outputType = outputType;
    this.dictionary = dictionary;
    this.id = id;
    this.output = output;
    this.expected = first;
  }

  /** It asks the cluster now which dictionary has the name, and every subtask keeps to that one. */
  public static <I, O> SingleOutputStreamOperator<O> to(
      DataStream<I> records,
      FlinkDictionary dictionary,
      IdOf<I> id,
      WithCode<I, O> output,
      TypeInformation<O> outputType) {
    Mark first;
    try (Permacode cluster = dictionary.connect()) {
      first = Mark.ofNoCode(cluster.dictionary(dictionary.name()).identity());
    }
    return AsyncDataStream.orderedWait(
            records,
            new AssignCodes<>(dictionary, id, output, outputType, first),
            TIMEOUT_MINUTES,
            TimeUnit.MINUTES,
            MOST_WAITING_RECORDS)
        .returns(outputType);
  }

  /** The context that an asynchronous function keeps can't reach the job manager. */
  @Override
  public void setRuntimeContext(RuntimeContext context) {
    super.setRuntimeContext(context);
    subtask = (StreamingRuntimeContext) context;
  }

  @Override
  public void initializeState(FunctionInitializationContext context) throws Exception {
    jobMark =
        new JobMark(
            Objects.requireNonNull(subtask), context.getOperatorStateStore(), dictionary.name());
    expected = jobMark.restore(expected);
  }

  @Override
  public void snapshotState(FunctionSnapshotContext context) throws Exception {
    Objects.requireNonNull(jobMark).save(codes == null ? expected : codes.mark());
  }

  @Override
  public void open(OpenContext context) {
    copier = getRuntimeContext().createSerializer(outputType);
    codes =
        new SubtaskCodes(
            dictionary,
            named -> named.at(expected).mark(),
            getRuntimeContext().getMetricGroup().counter(SubtaskCodes.INVALID_IDS));
  }

  @Override
  public void asyncInvoke(I record, ResultFuture<O> result) {
    var unused =
        Objects.requireNonNull(codes)
            .codeOf(id.of(record))
            // Flink calls a supplier on the task's thread.
            .thenAccept(code -> result.complete(() -> outputOf(record, code)))
            .exceptionally(
                failure -> {
                  result.completeExceptionally(failure);
                  return null;
                });
  }

  /** It waits for the records before it, and meanwhile the function may reuse its object. */
  private List<O> outputOf(I record, @Nullable Long code) {
    return Collections.singletonList(Objects.requireNonNull(copier).copy(output.of(record, code)));
  }

  @Override
  public void close() {
    if (codes != null) {
      codes.close();
    }
  }
}

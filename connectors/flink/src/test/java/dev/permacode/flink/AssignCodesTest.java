package dev.permacode.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Mark;
import dev.permacode.client.Permacode;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.apache.flink.api.common.JobID;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple1;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.SavepointFormatType;
import org.apache.flink.runtime.execution.ExecutionState;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.SavepointRestoreSettings;
import org.apache.flink.runtime.jobmaster.JobResult;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.runtime.state.FunctionInitializationContext;
import org.apache.flink.runtime.state.FunctionSnapshotContext;
import org.apache.flink.streaming.api.checkpoint.CheckpointedFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.functions.source.legacy.RichParallelSourceFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The operator keeps Flink's contracts for threads and for state. */
@ExtendWith(SharedCluster.class)
final class AssignCodesTest {
  /** The ids that a source has been told to give, and those that have come out with a code. */
  private static final Set<String> RELEASED = ConcurrentHashMap.newKeySet();

  private static final Set<String> CODED = ConcurrentHashMap.newKeySet();

  @TempDir Path folder;
  private final TestCluster cluster;
  private final Cli cli;

  AssignCodesTest(TestCluster cluster, @TempDir Path work) throws Exception {
    this.cluster = cluster;
    this.cli = cluster.cli(work);
  }

  private FlinkDictionary create(String name) throws Exception {
    cli.run("create", name, "--as", "bytes").succeeded();
    return FlinkDictionary.of(cluster.address(), name);
  }

  private static DataStream<Long> numbers() {
    return StreamExecutionEnvironment.createLocalEnvironment(1, LoopbackFlink.settings())
        .fromSequence(0, 99);
  }

  private static String thread() {
    return Thread.currentThread().getName();
  }

  @Test
  void theOutputFunctionRunsOnTheTasksThread() throws Exception {
    List<Boolean> onThatThread =
        AssignCodes.to(
                numbers().map(row -> row + " " + thread(), Types.STRING),
                create("threads"),
                row -> row.startsWith("1") ? null : row,
                (row, code) -> row.endsWith(" " + thread()),
                Types.BOOLEAN)
            .executeAndCollect(100);

    assertThat(onThatThread).hasSize(100).containsOnly(true);
  }

  @Test
  void itMayReuseItsRecord() throws Exception {
    Tuple1<Long> reused = new Tuple1<>(0L);
    List<Tuple1<Long>> rows =
        AssignCodes.to(
                numbers(),
                create("reusing"),
                row -> row % 10 == 9 ? null : "u" + row,
                (row, code) -> {
                  reused.f0 = row;
                  return reused;
                },
                Types.<Tuple1<Long>>TUPLE(Types.LONG))
            .executeAndCollect(100);

    assertThat(rows).map(row -> row.f0).isEqualTo(LongStream.range(0, 100).boxed().toList());
  }

  @Test
  void itsFailureFailsTheJob() throws Exception {
    DataStream<Long> coded =
        AssignCodes.to(
            numbers(), create("failing"), Object::toString, (row, code) -> code / row, Types.LONG);

    assertThatThrownBy(() -> coded.executeAndCollect(100)).hasStackTraceContaining("/ by zero");
  }

  /** The first subtask gives one id once that is released, and ends. The others stay idle. */
  @SuppressWarnings("deprecation") // The other kind of source takes five classes.
  private static final class OneId extends RichParallelSourceFunction<String> {
    private static final long serialVersionUID = 1L;
    private final String id;
    private volatile boolean isCancelled;

    OneId(String id) {
      this.id = id;
    }

    @Override
    public void run(SourceContext<String> output) throws InterruptedException {
      boolean isFirst = getRuntimeContext().getTaskInfo().getIndexOfThisSubtask() == 0;
      while (!isCancelled && !(isFirst && RELEASED.contains(id))) {
        Thread.sleep(10);
      }
      if (!isCancelled) {
        synchronized (output.getCheckpointLock()) {
          output.collect(id);
        }
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }
  }

  /** Keeps a mark as {@link AssignCodes} did in release 0.7.0. */
  private static final class OldOperator extends RichMapFunction<String, String>
      implements CheckpointedFunction {
    private static final long serialVersionUID = 1L;
    private final Mark mark;

    OldOperator(Mark mark) {
      this.mark = mark;
    }

    @Override
    public String map(String id) {
      return id;
    }

    @Override
    public void initializeState(FunctionInitializationContext context) throws Exception {
      context
          .getOperatorStateStore()
          .getUnionListState(new ListStateDescriptor<>("marks", String.class))
          .add(mark.toString());
    }

    @Override
    public void snapshotState(FunctionSnapshotContext context) {}
  }

  /** A job of two subtasks, in a cluster of its own. It is never restarted. */
  private final class Job implements AutoCloseable {
    private final MiniCluster flink;
    private final JobID id;
    private final String value;
    private final CompletableFuture<JobResult> end;

    @SuppressWarnings("deprecation")
    Job(
        String value,
        SavepointRestoreSettings start,
        Function<DataStream<String>, SingleOutputStreamOperator<String>> operator)
        throws Exception {
      this.value = value;
      Configuration settings = LoopbackFlink.settings();
      settings.setString("restart-strategy.type", "none");
      StreamExecutionEnvironment job = new StreamExecutionEnvironment(settings).setParallelism(2);
      operator
          .apply(job.enableCheckpointing(100).addSource(new OneId(value)).uid("ids"))
          .uid("codes")
          .map(CODED::add)
          .sinkTo(new DiscardingSink<>());
      JobGraph graph = job.getStreamGraph().getJobGraph();
      graph.setSavepointRestoreSettings(start);
      flink =
          new MiniCluster(
              new MiniClusterConfiguration.Builder()
                  .setConfiguration(settings)
                  .withRandomPorts()
                  .setNumSlotsPerTaskManager(2)
                  .build());
      flink.start();
      id = flink.submitJob(graph).join().getJobID();
      end = flink.requestJobResult(id);
    }

    /** Waits until each operator's first subtask is in this state, and the others run. */
    private void await(ExecutionState ofFirst) throws Exception {
      Cli.waitUntil(
          () -> {
            assertThat(end).isNotDone();
            List<ExecutionState> wanted = List.of(ofFirst, ExecutionState.RUNNING);
            List<Boolean> areThere = new ArrayList<>();
            for (var subtask : flink.getExecutionGraph(id).join().getAllExecutionVertices()) {
              areThere.add(
                  subtask.getExecutionState() == wanted.get(subtask.getParallelSubtaskIndex()));
            }
            return !areThere.isEmpty() && !areThere.contains(false);
          });
    }

    Job withFirstSubtaskEnded() throws Exception {
      await(ExecutionState.RUNNING);
      RELEASED.add(value);
      await(ExecutionState.FINISHED);
      return this;
    }

    SavepointRestoreSettings savepoint() {
      return SavepointRestoreSettings.forPath(
          flink
              .triggerSavepoint(id, folder.toString(), false, SavepointFormatType.CANONICAL)
              .join());
    }

    String failure() throws Exception {
      RELEASED.add(value);
      Cli.waitUntil(() -> end.isDone() || CODED.contains(value));
      assertThat(CODED).doesNotContain(value);
      return end.join().getSerializedThrowable().orElseThrow().getFullStringifiedStackTrace();
    }

    @Override
    public void close() throws Exception {
      flink.close();
    }
  }

  private Job assigning(FlinkDictionary dictionary, String value, SavepointRestoreSettings start)
      throws Exception {
    return new Job(
        value,
        start,
        ids -> AssignCodes.to(ids, dictionary, id -> id, (id, code) -> id, Types.STRING));
  }

  /** Gives up the versions since the backup, and goes on far enough to have their numbers. */
  private void restore(String name) throws Exception {
    cli.run("drop", name, "--confirm", name).succeeded();
    cli.run("restore", name, "--from", name).succeeded();
    cli.run("resume", name, "--after", 9).succeeded();
  }

  @Test
  void checkpointsGoOnOnceASubtaskHasEndedAndKeepItsMark() throws Exception {
    FlinkDictionary users = create("ended");
    cli.run("backup", "ended", "--to", "ended").succeeded();
    SavepointRestoreSettings later;
    try (Job job = assigning(users, "ann", SavepointRestoreSettings.none())) {
      later = job.withFirstSubtaskEnded().savepoint();
    }

    restore("ended");

    try (Job job = assigning(users, "bob", later)) {
      assertThat(job.failure()).contains("different histories");
    }
  }

  @Test
  void soTheyDoAfterASavepointOfTheLastRelease() throws Exception {
    FlinkDictionary users = create("upgraded");
    cli.run("backup", "upgraded", "--to", "upgraded").succeeded();
    Mark mark;
    try (Permacode client = Permacode.connect(cluster.address())) {
      mark = client.dictionary("upgraded").load(Strings.of(List.of("old"))).result().mark();
    }
    SavepointRestoreSettings old;
    try (Job job =
        new Job("none", SavepointRestoreSettings.none(), ids -> ids.map(new OldOperator(mark)))) {
      job.await(ExecutionState.RUNNING);
      old = job.savepoint();
    }
    try (Job job = assigning(users, "cy", old)) {
      job.withFirstSubtaskEnded().savepoint();
    }

    restore("upgraded");

    try (Job job = assigning(users, "dee", old)) {
      assertThat(job.failure()).contains("different histories");
    }
  }
}

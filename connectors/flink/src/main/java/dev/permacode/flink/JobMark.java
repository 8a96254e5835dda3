package dev.permacode.flink;

import dev.permacode.client.Mark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.state.OperatorStateStore;
import org.apache.flink.streaming.api.operators.StreamingRuntimeContext;

/**
 * The mark of all that one operator's subtasks have written.
 *
 * <p>Flink takes no checkpoint of union state once a subtask has ended, and drops any other state
 * of that subtask. So at each start and checkpoint a subtask merges its mark with the others' in
 * the job manager, and keeps the result. One that ends does so in its last checkpoint.
 */
final class JobMark {
  /** Release 0.7.0 kept its marks in union state of this name. */
  private static final String OLD_STATE = "marks";

  private final StreamingRuntimeContext subtask;
  private final String dictionary;
  private final ListState<String> state;
  private final List<String> restored = new ArrayList<>();

  JobMark(StreamingRuntimeContext subtask, OperatorStateStore store, String dictionary)
      throws Exception {
    this.subtask = subtask;
    this.dictionary = dictionary;
    this.state = store.getListState(new ListStateDescriptor<>("job's mark", String.class));
    state.get().forEach(restored::add);
    if (store.getRegisteredStateNames().contains(OLD_STATE)) {
      store
          .getUnionListState(new ListStateDescriptor<>(OLD_STATE, String.class))
          .get()
          .forEach(restored::add);
      // Even empty, it would be in every later checkpoint. Flink has no other way to drop a state.
      store.getRegisteredStateNames().remove(OLD_STATE);
    }
  }

  /** Fails unless the marks that were restored mix with this one, and with the other subtasks'. */
  Mark restore(Mark first) throws IOException {
    return shared(restored.stream().reduce(first.toString(), new Merge(dictionary)::add));
  }

  void save(Mark written) throws Exception {
    state.update(List.of(shared(written.toString()).toString()));
  }

  private Mark shared(String own) throws IOException {
    return Mark.parse(
        subtask
            .getGlobalAggregateManager()
            .updateGlobalAggregate(
                "permacode " + subtask.getOperatorUniqueID(), own, new Merge(dictionary)));
  }

  /** Of marks as text, since Flink sends the job manager values without the job's class loader. */
  private record Merge(String dictionary) implements AggregateFunction<String, String, String> {
    @Override
    public String createAccumulator() {
      return "";
    }

    @Override
    public String add(String mark, String soFar) {
      return soFar.isEmpty()
          ? mark
          : Mark.parse(soFar)
              .merge("this job's output", Mark.parse(mark), "'" + dictionary + "'")
              .toString();
    }

    @Override
    public String getResult(String soFar) {
      return soFar;
    }

    @Override
    public String merge(String one, String other) {
      return one.isEmpty() ? other : add(one, other);
    }
  }
}

package dev.permacode.pipeline.worker;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.permacode.client.Receipt;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.Reply;
import dev.permacode.pipeline.dataset.Draft;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.tasks.LoadTask;
import dev.permacode.records.BackupManifest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link WorkerRequest}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface WorkerReply {
  /** One of access to a file may be this worker's alone, such as for a missing mount. */
  record Failure(PermacodeException.Kind kind, String message, boolean isOfAccess)
      implements WorkerReply {
    Failure(PermacodeException.Kind kind, String message) {
      this(kind, message, false);
    }
  }

  record Done() implements WorkerReply {}

  record BackedUp(List<BackupManifest.Part> parts) implements WorkerReply {}

  record Fed(Reply.@Nullable Wanted next) implements WorkerReply {}

  /** A worker has no place while other jobs take its memory. See {@link WatchedTransport#count}. */
  record Joined(boolean hasPlace, long activity) implements WorkerReply {}

  /** The PATHs that the worker will read, and in a restatement its files' folders. */
  record Chosen(List<WorkerRequest.OwnPath> paths, Set<String> folders, boolean isReplay)
      implements WorkerReply {}

  /** A receipt for each dictionary, and counts for each target. */
  record Delivered(Map<String, Receipt> receipts, List<Coder.RowCounts> counts)
      implements WorkerReply {}

  /**
   * What a batch's codes have come to.
   *
   * @param drafts one for each of its files, if they are whole
   * @param codes otherwise, those of each section's columns
   * @param checksums of what was read for those
   */
  record Written(
      List<Draft.Written> drafts,
      List<Kept> codes,
      List<Integer> checksums,
      List<Coder.RowCounts> counts,
      Kept invalidRows)
      implements WorkerReply {}

  /** Blocks that wait on the worker until the job ends. */
  record Kept(long id, int blocks) implements WorkerReply {
    static final Kept NOTHING = new Kept(0, 0);
  }

  record Block(byte[] bytes) implements WorkerReply {}

  /** How a worker's own part ended, where that is certain. */
  sealed interface Outcome extends WorkerReply {}

  record Loaded(LoadTask.Result result) implements Outcome {}

  record NotLoaded(PermacodeException.Kind kind, String message) implements Outcome {}
}

package dev.permacode.pipeline.worker;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.permacode.backup.Carrier;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import dev.permacode.core.values.Reading;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.dataset.Draft;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Hidden;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.output.OutputRequest;
import dev.permacode.pipeline.tasks.BitmapInput;
import dev.permacode.pipeline.tasks.LoadTask;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a command asks of a worker, whose answer is an {@code R}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@SuppressWarnings("UnusedTypeParameter") // It types the answer in Team.
sealed interface WorkerRequest<R extends WorkerReply> {
  /** A worker asks the cluster as a node, so only this holds a caller to its limits. */
  default void checkAgainst(Role role, Limits limits) {
    // Even a job that only decodes can replace files.
    role.require(Role.LOAD);
    List<Batch.Subject> targets =
        switch (this) {
          case Deliver it -> it.batch().targets();
          case WriteCodes it -> it.batch().targets();
          case Encode it -> it.batch().targets();
          case Decode it -> {
            limits.requireDecoding();
            yield it.batch().targets();
          }
          case Assemble it -> it.batch().targets();
          case ReadPairs it -> {
            role.require(Role.ADMIN);
            yield it.batch().targets();
          }
          case BackUp _, RewriteBackup _, Feed _ -> {
            role.require(Role.ADMIN);
            limits.requireWholeCluster();
            limits.requireDecoding();
            yield List.of();
          }
          case ReadOwn it -> it.targets();
          case ChooseOwn it -> it.part().targets();
          case FailOwn it -> it.part().targets();
          case Join _, End _, Cancel _, Fetch _, ReadBitmaps _, FinishOwn _ -> List.of();
        };
    targets.forEach(target -> limits.requireDictionary(target.dictionary()));
  }

  /** Takes a place for the job, keeps it, or gives it back. A job that stops asking is ended. */
  record Join(Duration timeout, boolean wantsPlace) implements WorkerRequest<WorkerReply.Joined> {}

  /** Stops the job's calls, and frees all that it holds. */
  record End() implements WorkerRequest<WorkerReply.Done> {}

  /** Stops one call. */
  record Cancel(long call) implements WorkerRequest<WorkerReply.Done> {}

  /** Sends a batch's strings to the shards. It is read first, unless the worker has it. */
  record Deliver(Batch batch, Map<String, Ticket> tickets)
      implements WorkerRequest<WorkerReply.Delivered> {}

  /** Writes a batch with its codes, given tickets from after the commit. The same holds. */
  record WriteCodes(Batch batch, Map<String, Ticket> tickets, Outputs outputs)
      implements WorkerRequest<WorkerReply.Written> {}

  /** Each target's rule is as {@code Codec} writes it. */
  record Encode(
      Batch batch, List<byte[]> rules, Reading reading, boolean missesAreNull, Outputs outputs)
      implements WorkerRequest<WorkerReply.Written> {}

  record Decode(Batch batch, boolean assumeSame, Outputs outputs)
      implements WorkerRequest<WorkerReply.Written> {}

  /** Writes a file whose sections other batches had. */
  record Assemble(Batch batch, List<Piece> pieces, Outputs outputs)
      implements WorkerRequest<WorkerReply.Written> {}

  /** What a worker has made of some sections. */
  record Piece(String worker, WorkerReply.Written made) {}

  /** Makes each group's bitmap of these files. */
  record ReadBitmaps(List<Batch.File> files, BitmapInput input, boolean allowIncomplete)
      implements WorkerRequest<WorkerReply.Kept> {}

  /** Reads a batch's pairs for an import. */
  record ReadPairs(Batch batch, String codeColumn, Reading reading)
      implements WorkerRequest<WorkerReply.Kept> {}

  record Fetch(long id, int block) implements WorkerRequest<WorkerReply.Block> {}

  /** Runs one part of a load of the worker's own files, up to its commit. */
  record ReadOwn(
      List<OwnPath> paths,
      @Nullable String format,
      Hidden hidden,
      boolean allowIncomplete,
      List<Batch.Subject> targets,
      Reading reading,
      Framing framing,
      boolean asIs,
      Layout layout,
      String loadId,
      Part part,
      LoadTask.Terms terms,
      @Nullable OwnOutput output)
      implements WorkerRequest<WorkerReply.Done> {}

  /** Each machine has its own links, so every worker gets every PATH. */
  record OwnPath(String given, String realForCommand) {}

  /** Asks which PATHs that part would read, and whether it may use them and its output. */
  record ChooseOwn(ReadOwn part) implements WorkerRequest<WorkerReply.Chosen> {}

  /** Lets that part commit, and write its files. */
  record FinishOwn() implements WorkerRequest<WorkerReply.Loaded> {}

  /** Leaves the note of a failed run in that part's output folder. */
  record FailOwn(ReadOwn part) implements WorkerRequest<WorkerReply.Done> {}

  /** See {@link Carrier#copy}. */
  record BackUp(Backup backup, int run, List<Carrier.Addition> additions)
      implements WorkerRequest<WorkerReply.BackedUp> {}

  /** See {@link Carrier#rewrite}. */
  record RewriteBackup(Backup backup, int run, List<Carrier.Rewrite> parts)
      implements WorkerRequest<WorkerReply.BackedUp> {}

  /** See {@link Carrier#feed}. */
  record Feed(Backup backup, int node, Carrier.@Nullable Delivery delivery)
      implements WorkerRequest<WorkerReply.Fed> {}

  record Backup(long dictionary, String folder) {}

  record OwnOutput(String folder, OutputRequest request) {}

  /** Whose codes each target's are, and a draft for each of the batch's files. */
  record Outputs(List<NamedMark> origins, List<DraftPlace> drafts) {}

  /** A {@link Draft}, as it travels. */
  record DraftPlace(
      String file,
      String name,
      Audience audience,
      boolean durable,
      boolean ofWholeInput,
      @Nullable String table) {
    static DraftPlace of(Draft draft) {
      return new DraftPlace(
          Locations.fullName(draft.file()),
          draft.place().name(),
          draft.audience(),
          draft.durable(),
          draft.ofWholeInput(),
          draft.table());
    }

    /** Whatever is asked, it is among a folder's or a table's drafts, and no program. */
    Draft under(Guard roots) {
      Location target = roots.locate(file, table);
      if (!name.matches((table == null ? "" : Draft.OF_A_TABLE) + "[\\w-]+")
          || (audience.mode() & ~0666) != 0) {
        throw PermacodeException.invalid("That is no draft's name or mode.");
      }
      Location folder = Objects.requireNonNull(target.parent());
      Location place = table == null ? new OutputFolder(folder).draft(name) : folder.resolve(name);
      return new Draft(target, place, audience, durable, ofWholeInput, null, table);
    }
  }
}

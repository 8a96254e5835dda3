package dev.permacode.spark;

import dev.permacode.core.PermacodeException;
import dev.permacode.spark.plan.Checkpoint;
import dev.permacode.spark.plan.Provenance;
import dev.permacode.spark.plan.Result;
import dev.permacode.spark.plan.Result.Use;
import dev.permacode.spark.plan.Scan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.types.Metadata;

/**
 * The marks behind a checkpoint, or a batch of {@code foreachBatch}. Spark drops the plan there,
 * and keeps the metadata of a union's first part or of a folder's first file. It plans the frame
 * just before it makes the RDD, so the marks are noted then, and found again by the order of RDDs'
 * ids. But it plans no frame twice, so one that was run before may be behind any earlier note.
 */
final class Checkpoints {
  private record Note(
      String name, Metadata metadata, int nextRdd, Use use, String stream, Backing backing) {}

  private record Making(long action, ExprId column, Backing backing) {}

  /** A stream's column gets one for each batch. The oldest are joined, since they may be in use. */
  private static final int MOST_FOR_A_COLUMN = 256;

  /** Oldest first. They last as long as a frame has the column. */
  private static final Map<ExprId, List<Note>> NOTES = new WeakHashMap<>();

  /** Checkpoints that have been planned, and may have yet to make their RDDs. */
  private static final List<Making> MAKING = new ArrayList<>();

  /** RDDs below this id may be older than the notes. */
  private static int firstSeenRdd;

  /** When the context that the notes are of started. The next one's RDDs have the same ids. */
  private static long contextStart;

  private Checkpoints() {}

  private static synchronized void forgetStoppedContext() {
    long start = SparkContext.getOrCreate().startTime();
    if (start != contextStart) {
      contextStart = start;
      firstSeenRdd = 0;
      NOTES.clear();
      MAKING.clear();
    }
  }

  /** For a session that began without the {@link Extension}. */
  static synchronized void beginLate() {
    forgetStoppedContext();
    firstSeenRdd = SparkContext.getOrCreate().newRddId();
  }

  static void note(Result result) {
    forgetStoppedContext();
    Use use = result.use();
    boolean makesAnRdd = use == Use.CHECKPOINT || use == Use.FOREACH_BATCH;
    boolean mayHideAMark = makesAnRdd || (use == Use.OTHER && result.hasAnywhere(Marks::isOn));
    boolean keepsState = use == Use.FOREACH_BATCH && result.keepsState();
    // A session that has opened no dictionary is refused nothing.
    boolean isLeftAlone =
        use == Use.OTHER_STREAM || (use == Use.STREAM_TO_FILES && !Marks.isAnyOpened());
    List<Attribute> columns = isLeftAlone ? List.of() : result.columns();
    for (int position = 0; position < columns.size(); position++) {
      Attribute column = columns.get(position);
      if (!Marks.isOn(column) && !(mayHideAMark && Scan.hasIntegers(column.dataType()))) {
        continue;
      }
      Provenance cells = result.cellsAt(position);
      if (!Marks.looksLikeCodes(cells) && !isNoted(column)) {
        continue;
      }
      Backing backing;
      try {
        backing = Backing.of(cells);
        // Other queries are worth no job, unless a checkpoint may be of one. Nor is a session that
        // may never use a dictionary, and whose executors may lack the jar.
        if (use != Use.OTHER && Marks.isAnyOpened()) {
          backing = backing.read();
        } else if (use == Use.FOREACH_BATCH) {
          // A stream's unread files would pile up.
          backing = new Backing(backing.marks(), List.of());
        } else if (use == Use.CHECKPOINT) {
          backing = backing.asRead();
        }
      } catch (PermacodeException damagedMark) {
        // That is for those who use the codes to refuse, and not for any query.
        continue;
      }
      if (use == Use.STREAM_TO_FILES) {
        Marks.checkForSink(column, backing.marks());
      } else if (use == Use.CHECKPOINT) {
        addWithOtherThreads(column, backing);
      } else if (makesAnRdd || backing.showsAMark()) {
        add(column, use, keepsState ? withEarlierBatches(column, backing) : backing);
      }
    }
  }

  private static synchronized boolean isNoted(Attribute column) {
    return NOTES.containsKey(column.exprId());
  }

  /** Any that are being made at once may take this note, so it must hold for them all. */
  private static synchronized void addWithOtherThreads(Attribute column, Backing backing) {
    MAKING.removeIf(each -> !Result.isRunning(each.action));
    MAKING.add(new Making(Result.actionOfThisThread(), column.exprId(), backing));
    List<Backing> all =
        MAKING.stream()
            .filter(each -> each.column.equals(column.exprId()))
            .map(Making::backing)
            .toList();
    add(column, Use.CHECKPOINT, Backing.union(all));
  }

  private static synchronized Backing withEarlierBatches(Attribute column, Backing batch) {
    String stream = Result.streamOfThisThread();
    Backing earlier =
        NOTES.getOrDefault(column.exprId(), List.of()).stream()
            .filter(note -> note.use == Use.FOREACH_BATCH && note.stream.equals(stream))
            .reduce((first, second) -> second)
            .map(Note::backing)
            .orElse(Backing.NONE);
    return Backing.union(List.of(earlier, batch)).condensed();
  }

  private static synchronized void add(Attribute column, Use use, Backing backing) {
    List<Note> own = NOTES.computeIfAbsent(column.exprId(), absent -> new ArrayList<>());
    String stream = Result.streamOfThisThread();
    // A note of a plain query only counts together with those before it.
    Backing news = use == Use.OTHER ? backing.withoutFilesOf(behindAll(own)) : backing;
    Note last = own.isEmpty() ? null : own.get(own.size() - 1);
    if (last != null
        && last.use == use
        && last.stream.equals(stream)
        && last.backing.equals(news)) {
      return;
    }
    int nextRdd = SparkContext.getOrCreate().newRddId();
    own.add(new Note(column.name(), column.metadata(), nextRdd, use, stream, news));
    if (own.size() > MOST_FOR_A_COLUMN) {
      Note oldest = own.get(0);
      Backing both = behindAll(List.of(oldest, own.remove(1))).condensed();
      own.set(0, new Note(oldest.name, oldest.metadata, oldest.nextRdd, Use.OTHER, "", both));
    }
  }

  /** Nothing, if no marks were noted for it. */
  static synchronized Backing behind(Checkpoint checkpoint) {
    List<Note> notes = before(checkpoint);
    if (notes.isEmpty() && checkpoint.isSaved() && checkpoint.rdd() < firstSeenRdd) {
      return Backing.ofUnseen(checkpoint.column());
    }
    String stream = Result.streamOfThisThread();
    // Streams of one frame run side by side.
    Note last =
        notes.stream()
            .reduce(
                (first, second) ->
                    !stream.isEmpty()
                            && first.stream.equals(stream)
                            && !second.stream.equals(stream)
                        ? first
                        : second)
            .orElse(null);
    return last == null || last.use == Use.OTHER ? behindAll(notes) : last.backing;
  }

  private static List<Note> before(Checkpoint checkpoint) {
    Attribute column = checkpoint.column();
    List<Note> own =
        checkpoint.ids().stream()
            .flatMap(id -> NOTES.getOrDefault(id, List.of()).stream())
            .filter(note -> note.nextRdd < checkpoint.rdd())
            .sorted(Comparator.comparingInt(Note::nextRdd))
            .toList();
    if (!own.isEmpty() || !Marks.isOn(column)) {
      return own;
    }
    // The side of a self-join that kept its ids may be out of sight.
    return NOTES.values().stream()
        .flatMap(List::stream)
        .filter(note -> note.nextRdd < checkpoint.rdd())
        .filter(note -> note.name.equals(column.name()) && note.metadata.equals(column.metadata()))
        .sorted(Comparator.comparingInt(Note::nextRdd))
        .toList();
  }

  private static Backing behindAll(List<Note> notes) {
    return Backing.union(notes.stream().map(Note::backing).toList());
  }
}

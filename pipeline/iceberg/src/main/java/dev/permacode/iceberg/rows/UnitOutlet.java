package dev.permacode.iceberg.rows;

import dev.permacode.client.Mark;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Source;
import dev.permacode.formats.SpareCores;
import dev.permacode.formats.TableFields;
import dev.permacode.formats.parquet.ParquetSummary;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.io.LocationFileIO;
import dev.permacode.pipeline.dataset.Audiences;
import dev.permacode.pipeline.dataset.Draft;
import dev.permacode.pipeline.dataset.EarlyDrafts;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one task's files among a table's data. No reader sees them until a commit lists them, so
 * it keeps no records and takes no lock.
 */
public final class UnitOutlet implements Outlet {
  /** Where a plan's file goes, which depends on the marks of its codes. */
  @FunctionalInterface
  public interface Naming {
    String pathOf(List<OutputPlan.File> plan, int file, List<Mark> marks);
  }

  private final PinnedTable target;
  private final Naming naming;
  private final List<TableFields.NewField> fields;
  private final Set<Location> toFlush = ConcurrentHashMap.newKeySet();
  private List<WrittenFile> written = List.of();
  private List<Mark> marks = List.of();

  /** The fields are all of the files' columns, unless those are copies of others. */
  public UnitOutlet(PinnedTable target, List<TableFields.NewField> fields, Naming naming) {
    this.target = target;
    this.fields = fields;
    this.naming = naming;
  }

  /** Once the task has ended: its files, in the order of its plan. */
  public List<WrittenFile> written() {
    return written;
  }

  /** Those that the task wrote its files with. */
  public List<Mark> marks() {
    return marks;
  }

  @Override
  public boolean isStream() {
    return false;
  }

  @Override
  public Output open(OutputPlan plan, SpareCores cores) throws IOException {
    return new UnitFiles(plan.files(), new Audiences(plan), cores);
  }

  /** Gives a file another name before any commit lists it. In S3 that takes a copy. */
  public WrittenFile move(WrittenFile file, String path) throws IOException {
    Location from = target.locate(file.path());
    Location to = target.locate(path);
    if (to.publishesByRenaming()) {
      put(from, to, Audience.EVERYONE);
    } else {
      store(
          to,
          Audience.EVERYONE,
          out -> {
            try (InputStream in = Channels.newInputStream(from.open())) {
              in.transferTo(out);
            }
          });
    }
    from.delete();
    flush();
    return new WrittenFile(file.name(), path, file.bytes(), file.summary());
  }

  /** Writes a data file that appears whole, and outlasts a power failure. */
  public static void store(Location file, Audience audience, Location.Contents contents)
      throws IOException {
    List<Location> folders = LocationFileIO.foldersThatGain(file);
    Objects.requireNonNull(file.parent()).makeLikeParent(audience);
    Location draft = draftBeside(file);
    file.draft(draft, audience, true, contents);
    file.publish(draft);
    for (Location folder : folders) {
      folder.flush();
    }
  }

  private static Location draftBeside(Location file) {
    return Objects.requireNonNull(file.parent()).resolve(Draft.OF_A_TABLE + UUID.randomUUID());
  }

  private void put(Location draft, Location file, Audience audience) throws IOException {
    toFlush.addAll(LocationFileIO.foldersThatGain(file));
    Objects.requireNonNull(file.parent()).makeLikeParent(audience);
    file.publish(draft);
  }

  private void flush() throws IOException {
    for (Location folder : toFlush) {
      folder.flush();
    }
    toFlush.clear();
  }

  private final class UnitFiles implements Output {
    private final List<OutputPlan.File> plan;
    private final List<Integer> positions;
    private final Audiences audiences;
    private final SpareCores cores;
    private final Location dataFolder;

    /** By name, those that have been handed out and not published. */
    private final Map<String, Draft> drafts = new ConcurrentHashMap<>();

    private @Nullable EarlyDrafts early;

    UnitFiles(List<OutputPlan.File> plan, Audiences audiences, SpareCores cores)
        throws IOException {
      this.plan = plan;
      this.audiences = audiences;
      this.cores = cores;
      positions = IntStream.range(0, plan.size()).boxed().toList();
      Location someFile = target.locate(target.dataLocation(Draft.OF_A_TABLE));
      someFile.checkWritable();
      toFlush.addAll(LocationFileIO.foldersThatGain(someFile));
      dataFolder = Objects.requireNonNull(someFile.parent());
    }

    /** A file's name has its version, and an upload to S3 can't begin without its name. */
    @Override
    public void begin(Contents contents) {
      if (dataFolder.publishesByRenaming()) {
        early =
            new EarlyDrafts(
                later ->
                    writeDrafts(
                        file -> draftOf(file, dataFolder.resolve(Draft.OF_A_TABLE)),
                        later,
                        contents));
      }
    }

    @Override
    public Draft newDraft(int file, List<NamedMark> origins) {
      return draftFor(file, origins.stream().map(NamedMark::mark).toList());
    }

    private Draft draftFor(int file, List<Mark> known) {
      return draftOf(file, target.locate(naming.pathOf(plan, file, known)));
    }

    private Draft draftOf(int file, Location destination) {
      try {
        toFlush.addAll(LocationFileIO.foldersThatGain(destination));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      Draft draft =
          new Draft(
              destination,
              draftBeside(destination),
              audiences.of(file),
              true,
              false,
              null,
              target.name().toString());
      drafts.put(draft.place().name(), draft);
      return draft;
    }

    @Override
    public void write(@Nullable Mark mark, List<NamedMark> also, Contents contents)
        throws IOException, InterruptedException {
      List<Mark> known = NamedMark.marksOf(mark, also).toList();
      List<String> inFiles = Draft.marksOf(mark, also);
      publishAll(
          known,
          early == null
              ? writeDrafts(file -> draftFor(file, known), () -> inFiles, contents)
              : early.finish(inFiles));
    }

    private List<Draft.Written> writeDrafts(
        IntFunction<Draft> places, Supplier<List<String>> inFiles, Contents contents)
        throws IOException, InterruptedException {
      Contents withFields =
          (file, to) ->
              contents.write(file, new Destination(to.out(), to.cores(), to.marks(), fields));
      return Parallel.map(
          positions, file -> places.apply(file).write(file, withFields, inFiles, cores, () -> 0));
    }

    @Override
    public void publish(@Nullable Mark mark, List<NamedMark> also, List<Draft.Written> finished) {
      Parallel.Pending<List<WrittenFile>> publishing =
          () -> {
            publishAll(NamedMark.marksOf(mark, also).toList(), finished);
            return written;
          };
      var _ = publishing.getUnchecked();
    }

    private void publishAll(List<Mark> known, List<Draft.Written> finished)
        throws IOException, InterruptedException {
      written =
          Parallel.map(
              positions,
              dataFolder.requestsAtOnce(),
              file -> publishOne(file, known, finished.get(file)));
      marks = known;
      flush();
    }

    /** It reads the footer back, since publishing passes over a draft that has gone. */
    private WrittenFile publishOne(int file, List<Mark> known, Draft.Written finished)
        throws IOException {
      Draft draft = Objects.requireNonNull(drafts.get(finished.name()));
      String path = naming.pathOf(plan, file, known);
      Location location = target.locate(path);
      put(draft.place(), location, draft.audience());
      drafts.remove(finished.name());
      Source stored =
          new Source(location, path, null, TableFields.unread(target.name().toString()));
      if (stored.sizeBytes() != finished.bytes()) {
        throw stored.changed();
      }
      OutputPlan.File planned = plan.get(file);
      int added = fields.isEmpty() ? planned.added().all().size() : fields.size();
      return new WrittenFile(
          planned.name(), path, finished.bytes(), ParquetSummary.of(stored, added));
    }

    @Override
    public void close() throws IOException {
      if (early != null) {
        early.close();
      }
      // An interrupt would stop the store's client.
      boolean wasInterrupted = Thread.interrupted();
      try {
        for (Draft unused : drafts.values()) {
          unused.place().discard();
        }
      } finally {
        if (wasInterrupted) {
          Thread.currentThread().interrupt();
        }
      }
    }
  }
}

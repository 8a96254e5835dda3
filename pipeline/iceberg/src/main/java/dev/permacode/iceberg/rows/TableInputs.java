package dev.permacode.iceberg.rows;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Source;
import dev.permacode.iceberg.io.Damage;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.FileRecord;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.support.NamelessFile;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import dev.permacode.store.ManyFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.exceptions.NotFoundException;

/**
 * Some tables' data files, as a task's source. Closing it frees the copies of those that aren't
 * plain.
 */
public final class TableInputs implements DatasetSource, Closeable {
  private static final String ENDING = ".parquet";

  /** Each copy keeps a descriptor open until its task ends, and the task needs others too. */
  private static final long MOST_COPIES =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? Math.max(1, unix.getMaxFileDescriptorCount() / 4)
          : 256;

  /** One data file, with the deletes that apply to it. */
  public record Entry(TableRead read, FileScanTask task) {
    Location location() {
      return read.table().locate(task.file().location());
    }

    boolean isPlain() {
      return read.isPlain(task);
    }
  }

  private final List<Entry> entries;
  private final Path spillFolder;
  private final Queue<NamelessFile> copies = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Metrics> metricsOfCopies = new ConcurrentHashMap<>();

  public TableInputs(List<Entry> entries, Path spillFolder) {
    this.entries = entries;
    this.spillFolder = spillFolder;
  }

  public static TableInputs of(TableRead read, List<FileScanTask> files, Path spillFolder) {
    return new TableInputs(files.stream().map(file -> new Entry(read, file)).toList(), spillFolder);
  }

  /** How many of these files, from the first, one task has descriptors for. */
  public static int howManyFit(TableRead read, List<FileScanTask> files) {
    return IntStream.range(0, files.size())
        .filter(position -> !read.isPlain(files.get(position)))
        .skip(MOST_COPIES)
        .findFirst()
        .orElse(files.size());
  }

  /** Among the entries, of the file that has this name, or whose output has. */
  public static int positionOf(String name) {
    return Integer.parseInt(Formats.stem(name));
  }

  /** Whether other machines can read all of it. */
  public boolean isPlain() {
    return entries.stream().allMatch(Entry::isPlain);
  }

  @Override
  public Inputs valuesOrNone(Part reader) {
    return codes();
  }

  @Override
  public Inputs codes() {
    SharedDeletes deletes = new SharedDeletes();
    Map<Integer, InputFile> opened = new ConcurrentHashMap<>();
    List<Integer> positions = IntStream.range(0, entries.size()).boxed().toList();
    positions.stream()
        .collect(Collectors.groupingBy(position -> entries.get(position).isPlain()))
        .forEach(
            (arePlain, some) -> {
              // Copies take memory, so they are made on no more threads than there are cores.
              int atOnce = arePlain ? entries.get(some.getFirst()).location().requestsAtOnce() : 1;
              Parallel.Pending<List<InputFile>> opening =
                  () -> Parallel.map(some, atOnce, position -> open(position, deletes));
              opening.getUnchecked().forEach(file -> opened.put(positionOf(file.name()), file));
            });
    return new Inputs(this, positions.stream().map(opened::get).toList(), Set.of(), false);
  }

  private InputFile open(int position, SharedDeletes deletes)
      throws IOException, InterruptedException {
    Entry entry = entries.get(position);
    String path = entry.task.file().location();
    Location original = entry.location();
    Location toRead = original;
    String label = path.endsWith(ENDING) ? path : path + " as " + ENDING;
    if (!entry.isPlain()) {
      NamelessFile copy = NamelessFile.createIn(spillFolder);
      copies.add(copy);
      metricsOfCopies.put(position, copyLiveRows(entry, deletes, copy));
      toRead = new LocalFile(copy.path());
      label = "the live rows of " + label;
    }
    Source source = new Source(toRead, label, null, entry.read.fieldsOf(entry.task));
    if (entry.isPlain()) {
      Damage.checkBytes(path, source.sizeBytes(), entry.task.file().fileSizeInBytes());
    }
    return new InputFile(
        position + ENDING,
        source,
        original,
        new FileRecord.Stated(entry.read.codes(), null, null, ""));
  }

  private static Metrics copyLiveRows(Entry entry, SharedDeletes deletes, NamelessFile copy)
      throws IOException, InterruptedException {
    try {
      return LiveRows.write(entry.read.table(), entry.task, deletes, copy);
    } catch (NotFoundException | PermacodeException | UncheckedIOException understood) {
      throw understood;
    } catch (RuntimeException e) {
      throw new PermacodeException(
          PermacodeException.Kind.INVALID,
          "Iceberg's reader failed on %s or its deletes: %s"
              .formatted(entry.task.file().location(), e.getMessage()),
          e);
    }
  }

  /** The statistics of a file's live rows, once they have been copied. */
  public Optional<Metrics> metricsOfCopy(int position) {
    return Optional.ofNullable(metricsOfCopies.get(position));
  }

  @Override
  public List<Location> paths() {
    return entries.stream()
        .map(entry -> Objects.requireNonNull(entry.location().parent()))
        .distinct()
        .toList();
  }

  /**
   * Runs a task that reads these files.
   *
   * @throws NotFoundException if it failed and one of them has gone, as when its snapshot has
   *     expired
   */
  public <R> R reading(Parallel.Pending<R> task) throws IOException, InterruptedException {
    try {
      return task.get();
    } catch (PermacodeException | IOException failure) {
      if (!(failure instanceof PermacodeException refusal)
          || refusal.kind() == PermacodeException.Kind.INVALID) {
        checkAllExist();
      }
      throw failure;
    }
  }

  private void checkAllExist() throws IOException {
    Map<Location, Location.Status> found =
        ManyFiles.ask(entries.stream().map(Entry::location).toList(), Location::status);
    for (Entry entry : entries) {
      if (!found.containsKey(entry.location())) {
        throw new NotFoundException(
            "%s lists the file %s, which is not there",
            entry.read.table().name(), entry.task.file().location());
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (NamelessFile copy : copies) {
      copy.close();
    }
  }
}

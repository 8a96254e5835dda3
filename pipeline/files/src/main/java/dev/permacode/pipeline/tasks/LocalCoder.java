package dev.permacode.pipeline.tasks;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Crew;
import dev.permacode.client.Load;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.Work;
import dev.permacode.core.values.Reading;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Decoding;
import dev.permacode.pipeline.columns.Encoding;
import dev.permacode.pipeline.columns.Pass;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.columns.ValueTable;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Moves rows in this process. A worker has one for each batch of a job's files. */
public final class LocalCoder implements Coder {
  /** Opens a stream into the load of a dictionary. */
  @FunctionalInterface
  public interface Streams {
    RowStream open(String dictionary, dev.permacode.client.Origin origin);
  }

  /** With less, a core has no room to read one file and write another at once. */
  private static final long BYTES_A_CORE_FOR_BOTH = 256 << 20;

  private final Work work;
  private final Task.Means means;
  private final List<Encoding> encodings = new ArrayList<>();
  private final LongAdder rowsDecoded = new LongAdder();
  private final @Nullable Spool invalidRows;

  public LocalCoder(Work work, Task.Means means) {
    this.work = work;
    this.means = means;
    invalidRows = work.listsInvalid() ? means.spoolForInvalidRows() : null;
  }

  @Override
  public void read(Map<String, Load> loads) throws IOException, InterruptedException {
    read((dictionary, origin) -> Objects.requireNonNull(loads.get(dictionary)).newStream(origin));
  }

  public void read(Streams streams) throws IOException, InterruptedException {
    for (Target target : work.targets()) {
      List<Column> files = work.columns().get(encodings.size());
      encodings.add(
          new Encoding(files, origin -> streams.open(target.name(), origin), invalidRows));
    }
    pass().read();
  }

  @Override
  public void beginWriting(Output out) {
    if (means.memoryBytes() / Runtime.getRuntime().availableProcessors() >= BYTES_A_CORE_FOR_BOTH) {
      out.begin(pass().contentsOf(work.tables()));
    }
  }

  public Pass pass() {
    return new Pass(encodings, means.progress());
  }

  @Override
  public Crew crewOf(String dictionary) {
    return Crew.NONE;
  }

  @Override
  public @Nullable String writeCodes(Output out, List<NamedMark> origins)
      throws IOException, InterruptedException {
    return pass().write(out, work.tables(), origins);
  }

  @Override
  public @Nullable String encode(
      Output out, List<Snapshot> snapshots, Reading reading, boolean missesAreNull)
      throws IOException, InterruptedException {
    return lookUp(
            snapshots,
            missesAreNull,
            () -> Optional.ofNullable(writeCodes(out, work.originsOf(snapshots))))
        .orElse(null);
  }

  /** Reads, and looks up in each target's snapshot. The codes last until {@code use} ends. */
  public <R> R lookUp(List<Snapshot> snapshots, boolean missesAreNull, Parallel.Pending<R> use)
      throws IOException, InterruptedException {
    Map<String, BulkEncoder> encoders = new LinkedHashMap<>();
    try {
      for (int i = 0; i < snapshots.size(); i++) {
        Snapshot snapshot = snapshots.get(i);
        encoders.computeIfAbsent(work.targets().get(i).name(), _ -> snapshot.bulkEncoder());
      }
      read(
          (dictionary, origin) ->
              Objects.requireNonNull(encoders.get(dictionary)).newStream(origin));
      means.progress().show("Looking up");
      encoders.values().forEach(BulkEncoder::finish);
      for (int i = 0; i < snapshots.size() && !missesAreNull; i++) {
        encodings.get(i).requireCodes(snapshots.get(i));
      }
      return use.get();
    } finally {
      encoders.values().forEach(BulkEncoder::close);
    }
  }

  @Override
  public void decode(Output out, List<Snapshot> snapshots, boolean assumeSame)
      throws IOException, InterruptedException {
    try (Spool spool = means.spoolOf(0)) {
      decode(out, snapshots, assumeSame, spool);
    }
  }

  private void decode(Output out, List<Snapshot> snapshots, boolean assumeSame, Spool spool)
      throws IOException, InterruptedException {
    List<Column> first = work.columns().getFirst();
    means.progress().show("Decoding", () -> Column.bytesRead(first), Column.totalBytes(first));
    List<@Nullable ValueTable> values = new ArrayList<>();
    for (Snapshot snapshot : snapshots) {
      long memoryBytes = means.memoryBytes() / 3 / snapshots.size();
      values.add(ValueTable.of(work.columns().get(values.size()), snapshot, memoryBytes, spool));
    }
    out.write(
        snapshots.getFirst().mark(),
        work.originsOf(snapshots).subList(1, snapshots.size()),
        (file, to) -> {
          Table table = work.tables().get(file);
          LongAdder cells = new LongAdder();
          table
              .rewrite()
              .writeValues(
                  to,
                  (i, section) ->
                      new Decoding(
                          table.columns().get(i),
                          section,
                          snapshots.get(i),
                          values.get(i),
                          assumeSame,
                          cells));
          long rows = cells.sum() / snapshots.size();
          rowsDecoded.add(rows);
          return rows;
        });
  }

  @Override
  public RowCounts countsOf(int target) {
    if (encodings.isEmpty()) {
      return new RowCounts(rowsDecoded.sum(), 0, 0, 0);
    }
    Encoding column = encodings.get(target);
    return new RowCounts(column.rows(), column.nulls(), column.invalid(), column.misses());
  }

  @Override
  public void close() {
    if (invalidRows != null) {
      invalidRows.close();
    }
  }
}

package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Spool;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.bitmap.LargeBitmap;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Decoding;
import dev.permacode.pipeline.columns.EntriesOfCodes;
import dev.permacode.pipeline.columns.Origins;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.columns.ValuesBeside;
import dev.permacode.pipeline.counts.BitmapTables;
import dev.permacode.pipeline.counts.FutileQuestions;
import dev.permacode.pipeline.counts.GroupKeys;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.counts.TableGrouping;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the strings that some columns of codes, or some bitmaps, stand for.
 *
 * @param merging says too whether codes that no mark vouches for are this dictionary's
 * @param question for tables of bitmaps
 * @param bitmapsAs the ending of the files that bitmaps become, or null for plain text
 */
public record DecodeTask(
    DatasetSource source,
    List<Target> targets,
    ReadOptions options,
    Merging merging,
    Function<Dictionary, Snapshot> version,
    Layout layout,
    Question question,
    @Nullable String bitmapsAs,
    Outlet outlet)
    implements Task<DecodeTask.Result> {
  private static final String TEXT = "txt";

  /** The versions are those of each target. */
  public record Result(List<Long> versions, long rows) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    FutileQuestions.refuse(question, List.of(), merging);
    Inputs inputs = source.codes();
    if (source.allowIncomplete()) {
      inputs.requireFiles();
    }
    Target target = targets.getFirst();
    List<Snapshot> snapshots = Target.pin(targets, version);
    String digest =
        Job.digestOf(target.column(), options.framing(), source.format(), layout, bitmapsAs);
    Job job = Job.read("decode", target.dictionary().get(), Target.addTo(digest, targets));
    LongAdder rows = new LongAdder();
    boolean isTable =
        !question.equals(Question.EVERY_ROW)
            || BitmapTables.areAmong(inputs.files(), target.column());
    if (inputs.files().isEmpty()) {
      writeNone(inputs, snapshots.getFirst(), job, means);
    } else if (isTable) {
      UsageException.check(targets.size() == 1, "A set in tables has no column for --also.");
      decodeAudience(inputs, snapshots.getFirst(), job, means, rows);
    } else if (inputs.files().stream().anyMatch(file -> BitmapFormat.of(file.name()) != null)) {
      UsageException.check(targets.size() == 1, "A bitmap has no column for --also.");
      decodeBitmaps(inputs, snapshots.getFirst(), job, means, rows);
    } else {
      UsageException.check(
          bitmapsAs == null, "--to is for bitmaps. Other files keep their format.");
      decodeColumns(inputs, snapshots, job, means, rows);
    }
    return new Result(snapshots.stream().map(Snapshot::version).toList(), rows.sum());
  }

  /** Of a finished hour with no files, whose earlier values must go. */
  private void writeNone(Inputs inputs, Snapshot snapshot, Job job, Means means)
      throws IOException, InterruptedException {
    outlet.checkOutside(inputs);
    try (Output out = outlet.open(new OutputPlan(job, List.of()), means.cores())) {
      out.write(snapshot.mark(), (_, _) -> 0);
    }
  }

  /** A pipe brings no manifest, so its codes are taken as they are, as are those of text. */
  private static boolean isPiped(InputFile file) {
    return file.real() == null;
  }

  private void decodeColumns(
      Inputs inputs, List<Snapshot> snapshots, Job job, Means means, LongAdder rows)
      throws IOException, InterruptedException {
    outlet.checkApart(inputs);
    List<List<Column>> columns =
        Column.openEach(inputs.checked(), Target.columnsOf(targets), _ -> options);
    for (int i = 0; i < columns.size(); i++) {
      checkMarks(columns.get(i), snapshots.get(i));
    }
    List<Table> tables = Table.of(columns, NewColumn.VALUE, layout);
    OutputPlan plan = new OutputPlan(job, tables.stream().map(table -> table.plan(null)).toList());
    Coder.Work work =
        new Coder.Work(targets, columns, tables, options.framing(), options.exact(), false);
    try (Output out = outlet.open(plan, means.cores());
        Coder coder = means.coderOf(work)) {
      coder.decode(out, snapshots, merging.assumeSame());
      rows.add(coder.countsOf(0).rows());
    }
  }

  private void checkMarks(List<Column> files, Snapshot snapshot)
      throws IOException, InterruptedException {
    Provenance.ofCodes(files, options).checkMixesWith(snapshot);
    List<Column> markable =
        files.stream().filter(it -> it.input().keepsMarks() && !isPiped(it.file())).toList();
    Provenance.ofCodes(markable, options).requireMarks(snapshot, merging.assumeSame());
    if (!merging.assumeSame()) {
      new ValuesBeside(snapshot, options).check(files);
    }
  }

  private String endingForBitmaps() {
    String ending = Objects.requireNonNullElse(bitmapsAs, TEXT);
    UsageException.check(
        layout == Layout.WHOLE_TABLE || ending.equals(TEXT),
        "For a bitmap's values alone, leave out --to.");
    return ending;
  }

  private void decodeAudience(
      Inputs inputs, Snapshot snapshot, Job job, Means means, LongAdder rows)
      throws IOException, InterruptedException {
    String name = "audience." + endingForBitmaps();
    outlet.checkOutside(inputs);

    BitmapTables tables = new BitmapTables(inputs, targets.getFirst().column(), question, merging);
    tables.origins().checkMixesWith(snapshot);
    tables.origins().requireMarks(snapshot, merging.assumeSame());
    tables.origins().requireSeals(merging.assumeSame());
    GroupKeys oneGroup = new GroupKeys(List.of(), List.of(), options, merging);
    LargeBitmap audience;
    try (Spool spool = means.newSpool()) {
      TableGrouping sets = TableGrouping.read(tables, oneGroup, spool, means.memoryBytes());
      Decoding.checkDictionary(snapshot, sets.dictionary().tag(), "the tables");
      audience = sets.build(set -> set).getOrDefault(0, LargeBitmap.EMPTY);
    }
    audience.pieces().forEach(piece -> Decoding.checkWithin(snapshot, piece, "the tables"));
    // A retry is a run that asks the same of the same files.
    List<String> request = new ArrayList<>(List.of(question.toString()));
    if (merging.synonyms() != Synonyms.UNSAID || !merging.byColumn().isEmpty()) {
      request.add(merging.synonyms() + " " + new TreeMap<>(merging.byColumn()));
    }
    tables.files().forEach(file -> request.add(Long.toString(file.source().fingerprint())));
    var made =
        new OutputPlan.Fingerprint(inputs.files().getFirst(), null, Layout.WHOLE_TABLE, request);
    var file =
        new OutputPlan.File(
            name, inputs.files(), OutputPlan.NewColumns.exportedTo(name), Map.of(), made);
    try (Output out = outlet.open(new OutputPlan(job, List.of(file)), means.cores())) {
      out.write(
          snapshot.mark(),
          (_, to) -> EntriesOfCodes.export(name, to, snapshot, audience.members(), rows));
    }
  }

  private void decodeBitmaps(Inputs inputs, Snapshot snapshot, Job job, Means means, LongAdder rows)
      throws IOException, InterruptedException {
    String ending = endingForBitmaps();
    Inputs renamed = inputs.renamed(name -> BitmapFormat.stem(name) + "." + ending);
    outlet.checkApart(renamed);
    List<InputFile> bitmaps = renamed.checked();
    Origins origins = Provenance.ofBitmaps(bitmaps, new Origins("codes"));
    origins.checkMixesWith(snapshot);
    origins.requireMarks(
        snapshot, merging.assumeSame() || bitmaps.stream().allMatch(DecodeTask::isPiped));
    List<OutputPlan.File> files =
        bitmaps.stream()
            .map(
                file ->
                    new OutputPlan.File(
                        file.name(), List.of(file), OutputPlan.NewColumns.exportedTo(file.name())))
            .toList();
    try (Output out = outlet.open(new OutputPlan(job, files), means.cores())) {
      out.write(
          snapshot.mark(),
          (file, to) -> {
            InputFile bitmap = bitmaps.get(file);
            LongStream codes = Decoding.membersOf(bitmap.source(), snapshot);
            return EntriesOfCodes.export(bitmap.name(), to, snapshot, codes, rows);
          });
    }
  }
}

package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Decoding;
import dev.permacode.pipeline.columns.EntriesOfCodes;
import dev.permacode.pipeline.columns.Origins;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.output.Outlet;
import dev.permacode.pipeline.output.Output;
import dev.permacode.pipeline.output.Plan;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the strings that a column of codes, or some bitmaps, stand for.
 *
 * @param assumeSame whether codes that no mark vouches for are this dictionary's
 * @param bitmapsAs the ending of the files that bitmaps become, or null for plain text
 */
public record DecodeTask(
    Selection selection,
    Target target,
    ReadOptions options,
    boolean assumeSame,
    Function<Dictionary, Snapshot> version,
    Layout layout,
    @Nullable String bitmapsAs,
    Outlet outlet)
    implements Task<DecodeTask.Result> {
  private static final String TEXT = "txt";

  public record Result(long version, long rows) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = Inputs.ofCodes(selection).requireFiles();
    Dictionary dictionary = target.dictionary().get();
    Snapshot snapshot = version.apply(dictionary);
    Job job =
        Job.read(
            "decode",
            dictionary,
            Job.digestOf(
                target.column(), options.framing(), selection.format(), layout, bitmapsAs));
    LongAdder rows = new LongAdder();
    if (inputs.files().stream().anyMatch(file -> BitmapFormat.of(file.name()) != null)) {
      decodeBitmaps(inputs, snapshot, job, means, rows);
    } else {
      UsageException.check(
          bitmapsAs == null, "--to is for bitmaps. Other files keep their format.");
      decodeColumns(inputs, snapshot, job, means, rows);
    }
    return new Result(snapshot.version(), rows.sum());
  }

  /** A pipe brings no manifest, so its codes are taken as they are, as are those of text. */
  private static boolean isPiped(InputFile file) {
    return file.real() == null;
  }

  private void decodeColumns(Inputs inputs, Snapshot snapshot, Job job, Means means, LongAdder rows)
      throws IOException, InterruptedException {
    outlet.checkApart(inputs);
    List<Column> columns = Column.open(inputs.checked(), target.column(), options);
    Provenance.ofCodes(columns, options).checkMixesWith(snapshot);
    List<Column> markable =
        columns.stream().filter(it -> it.input().keepsMarks() && !isPiped(it.file())).toList();
    Provenance.ofCodes(markable, options).requireMarks(snapshot, assumeSame);
    List<Plan.File> files =
        columns.stream().map(column -> column.output(NewColumn.VALUE, layout, null)).toList();
    try (Output out = outlet.open(new Plan(job, files), means.cores())) {
      means
          .progress()
          .show("Decoding", () -> Column.bytesRead(columns), Column.totalBytes(columns));
      out.write(
          snapshot.mark(),
          (file, to) -> {
            Column column = columns.get(file);
            LongAdder inFile = new LongAdder();
            column
                .input()
                .writeValues(
                    to,
                    layout,
                    section -> new Decoding(column, section, snapshot, assumeSame, inFile));
            rows.add(inFile.sum());
            return inFile.sum();
          });
    }
  }

  private void decodeBitmaps(Inputs inputs, Snapshot snapshot, Job job, Means means, LongAdder rows)
      throws IOException, InterruptedException {
    String ending = Objects.requireNonNullElse(bitmapsAs, TEXT);
    UsageException.check(
        layout == Layout.WHOLE_TABLE || ending.equals(TEXT),
        "For a bitmap's values alone, leave out --to.");
    Inputs renamed = inputs.renamed(name -> BitmapFormat.stem(name) + "." + ending);
    outlet.checkApart(renamed);
    List<InputFile> bitmaps = renamed.checked();
    Origins origins = Provenance.ofBitmaps(bitmaps, new Origins("codes"));
    origins.checkMixesWith(snapshot);
    origins.requireMarks(snapshot, assumeSame || bitmaps.stream().allMatch(DecodeTask::isPiped));
    List<Plan.File> files =
        bitmaps.stream()
            .map(
                file ->
                    new Plan.File(
                        file.name(), List.of(file), Plan.NewColumns.exportedTo(file.name())))
            .toList();
    try (Output out = outlet.open(new Plan(job, files), means.cores())) {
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

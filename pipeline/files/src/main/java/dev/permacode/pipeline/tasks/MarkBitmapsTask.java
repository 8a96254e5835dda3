package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.columns.Decoding;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.folders.input.Selection;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * Copies bitmaps into a folder that has a dictionary's mark, on the user's word that their codes
 * are its own. All that it can check is that none reaches outside the dictionary.
 */
public record MarkBitmapsTask(Selection selection, Target target, Outlet outlet)
    implements Task<MarkTask.Result> {
  @Override
  public MarkTask.Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = selection.codes().requireFiles();
    outlet.checkApart(inputs);
    List<InputFile> bitmaps = inputs.checked();
    for (InputFile file : bitmaps) {
      if (BitmapFormat.of(file.name()) == null) {
        throw file.source()
            .invalid("it is not a bitmap. Check a table with --column, and no --assume-same.");
      }
    }
    Dictionary dictionary = target.dictionary().get();
    Snapshot snapshot = dictionary.latest();
    List<OutputPlan.File> files =
        bitmaps.stream()
            .map(
                file -> new OutputPlan.File(file.name(), List.of(file), OutputPlan.NewColumns.NONE))
            .toList();
    LongAdder codes = new LongAdder();
    try (Output out =
        outlet.open(
            new OutputPlan(Job.read("mark", dictionary, "bitmaps"), files), means.cores())) {
      means.progress().show("Marking");
      out.write(
          snapshot.mark(),
          (file, to) -> {
            Source source = bitmaps.get(file).source();
            Bitmap bitmap = BitmapFormat.read(source);
            Decoding.checkWithin(snapshot, bitmap, source.name());
            to.out()
                .write(
                    Objects.requireNonNull(BitmapFormat.of(files.get(file).name())).write(bitmap));
            codes.add(bitmap.count());
            return bitmap.count();
          });
    }
    return new MarkTask.Result(snapshot.mark(), codes.sum());
  }
}

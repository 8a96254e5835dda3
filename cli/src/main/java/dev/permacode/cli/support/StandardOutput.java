package dev.permacode.cli.support;

import dev.permacode.client.Mark;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Destination;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.folders.output.Forgetting;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends a task's one file to standard output. */
public record StandardOutput(Caller caller, ProgressLine progress) implements Outlet {
  @Override
  public boolean isStream() {
    return true;
  }

  @Override
  public void checkNotForgotten(Set<Location> folders) throws IOException {
    Forgetting.checkNoneEmptied(folders);
  }

  @Override
  public Output open(OutputPlan plan, SpareCores cores) {
    int files = plan.files().size();
    if (files > 1) {
      throw PermacodeException.invalid(
          "Standard output takes one file, and there are " + files + ". Give --out a folder.");
    }
    return new Output() {
      @Override
      public void write(@Nullable Mark mark, List<NamedMark> also, Contents contents)
          throws InterruptedException {
        progress.hide();
        List<String> marks = NamedMark.marksOf(mark, also).map(Mark::toString).toList();
        Destination to = new Destination(caller.output(), cores, marks);
        try {
          // On another thread, as a full pipe ignores interrupts.
          Parallel.forEach(Collections.nCopies(files, 0), file -> contents.write(file, to));
        } catch (IOException e) {
          throw new StandardOutputException(e);
        }
      }

      @Override
      public void close() {}
    };
  }
}

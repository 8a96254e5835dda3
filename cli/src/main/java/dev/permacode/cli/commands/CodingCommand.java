package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.worker.Workers;
import java.util.List;
import picocli.CommandLine.Mixin;

/** A command that takes several columns in one pass, and can have workers move the rows. */
abstract class CodingCommand extends FileCommand {
  @Mixin final WorkersOption onWorkers = new WorkersOption();
  @Mixin final AlsoOption also = new AlsoOption();

  @Override
  List<AlsoOption.Also> also() {
    return also.columns;
  }

  @Override
  void checkUsage() {
    super.checkUsage();
    onWorkers.checkUsage(paths.contains(PathOptions.STANDARD_STREAM) || output.isStandardOutput());
    also.checkUsage(column);
  }

  @Override
  Coder.Maker codersFor(Permacode permacode, Selection files) {
    return onWorkers.isGiven
        ? Workers.of(permacode).sharing(files.paths(), output.folder())
        : super.codersFor(permacode, files);
  }
}

package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.cli.support.ProgressLine;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Verification;
import dev.permacode.core.PermacodeException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(description = "Reread every replica from its disk, and check it against the catalog.")
final class VerifyCommand extends DictionaryCommand {
  @Mixin final VersionOption version = new VersionOption();

  record Report(
      String dictionary,
      long version,
      boolean ok,
      long replicasChecked,
      long stringsChecked,
      List<String> problems) {}

  @Override
  void run(Permacode permacode) {
    Dictionary dictionary = dictionary(permacode);
    Verification found;
    try (ProgressLine progress = new ProgressLine()) {
      progress.show("Verifying");
      found = dictionary.verify(version.of(dictionary).version());
    }
    boolean ok = found.problems().isEmpty();
    printer.print(
        new Report(
            name,
            found.version(),
            ok,
            found.replicasChecked(),
            found.stringsChecked(),
            found.problems()),
        "Checked %s in %s of version %d of %s%s."
            .formatted(
                counted(found.stringsChecked(), "string"),
                counted(found.replicasChecked(), "replica"),
                found.version(),
                name,
                ok ? ": all is well" : ""));
    if (!ok) {
      throw PermacodeException.damaged(
          name + " did not pass:\n  " + String.join("\n  ", found.problems()));
    }
  }
}

package dev.permacode.cli.commands;

import dev.permacode.formats.Input.Layout;
import picocli.CommandLine.Option;

/** Which of the input's columns go into an output beside the codes. */
final class KeptColumns {
  @Option(names = "--codes-only", description = "Write only the columns of codes.")
  boolean codesOnly;

  @Option(names = "--drop-values", description = "Leave out the columns that got codes.")
  boolean dropValues;

  Layout layout() {
    if (codesOnly) {
      return Layout.NEW_COLUMN_ONLY;
    }
    return dropValues ? Layout.WITHOUT_ORIGINALS : Layout.WHOLE_TABLE;
  }
}

package dev.permacode.pipeline.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.store.Location;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses inputs whose rows an output would have twice. */
final class Repeats {
  /** A file, whatever it is compressed with. */
  private record Table(@Nullable Location folder, String name) {}

  private Repeats() {}

  static void refuse(List<InputFile> files) {
    Map<Table, InputFile> seen = new HashMap<>();
    for (InputFile file : files) {
      Location real = file.real();
      InputFile other =
          real == null
              ? null
              : seen.put(new Table(real.parent(), Formats.withoutCodec(real.name())), file);
      if (real != null && other != null) {
        throw PermacodeException.invalid(
            (real.equals(other.real())
                    ? "%s and %s are the same file, whose rows would be written twice. Give PATHs that reach it once."
                    : "%s and %s may be the same rows, compressed in two ways. Leave one out, or rename it if they differ.")
                .formatted(other.source().name(), file.source().name()));
      }
    }
  }
}

package dev.permacode.pipeline.output;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.formats.SpareCores;
import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.input.FileNames;
import dev.permacode.pipeline.input.Hidden;
import dev.permacode.pipeline.input.InputFile;
import dev.permacode.pipeline.input.Inputs;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A folder for outputs, which several jobs may share.
 *
 * @param sync whether the files must outlast a power failure
 * @param overwrite whether files that hold other rows may be replaced
 */
public record FolderOutlet(Location folder, boolean sync, boolean overwrite) implements Outlet {
  @Override
  public boolean isStream() {
    return false;
  }

  @Override
  public void checkOutside(Inputs inputs) throws IOException {
    for (Location above = folder.real(); above != null; above = above.parent()) {
      if (inputs.folders().contains(above)) {
        throw PermacodeException.invalid(
            "--out %s is in the input folder %s, where a later run would read its codes as input."
                    .formatted(folder, above)
                + " Choose a folder outside it.");
      }
    }
  }

  @Override
  public void checkApart(Inputs inputs) throws IOException {
    checkOutside(inputs);
    Set<@Nullable Location> sources = new HashSet<>();
    inputs.files().forEach(file -> sources.add(file.real()));
    Map<String, InputFile> byName = new HashMap<>();
    for (InputFile file : inputs.files()) {
      String source = file.source().name();
      Location target = folder.resolve(file.name());
      InputFile other = byName.put(file.name(), file);
      if (other != null) {
        throw PermacodeException.invalid(
            "%s and %s would both be written to %s. Rename one, or give a folder above both as PATH."
                .formatted(other.source().name(), source, target));
      }
      if (sources.contains(target.real())) {
        throw PermacodeException.invalid(
            "The output of %s would replace the input %s. Choose another --out."
                .formatted(source, target));
      }
      if (!FileNames.isPlain(target.name())
          && file.listed() == null
          && inputs.selection().hidden() != Hidden.READ) {
        throw PermacodeException.invalid(
            "The output of %s would have a name that readers pass over.".formatted(source)
                + " Rename the file, or add --hidden read.");
      }
    }
  }

  @Override
  public Output open(Plan plan, SpareCores cores) throws InterruptedException {
    try {
      for (Location spelling : folder.aliases()) {
        plan.files().forEach(file -> checkPartitions(spelling.resolve(file.name()), file.added()));
      }
      return FolderOutput.claim(this, plan, cores);
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  /** Readers take a folder {@code day=1} for a column, and prefer it to the file's own. */
  private static void checkPartitions(Location file, Plan.NewColumns added) {
    for (Location above = file.parent(); above != null; above = above.parent()) {
      int equals = above.name().indexOf('=');
      for (String column : equals < 0 ? List.<String>of() : added.all()) {
        if (Columns.clash(column, above.name().substring(0, equals))) {
          throw PermacodeException.invalid(
              "%s would have the new column %s, and readers would take its values from the folder's name, %s."
                      .formatted(file, Columns.show(column), above.name())
                  + " Rename the folder or the input's column.");
        }
      }
    }
  }

  PermacodeException unwritable(IOException cause) {
    return PermacodeException.invalid(
        "The output can't be written to %s: %s. Put that right, or choose another --out."
            .formatted(folder, FileErrors.reason(cause)));
  }
}

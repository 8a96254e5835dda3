package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.pipeline.folders.output.FolderOutlet;
import dev.permacode.pipeline.folders.output.OutputRequest;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps readers out of the output of an {@link OwnFilesLoad} until the workers have left their
 * notes. The folder may be on their machines alone, so the command leaves one only if it can.
 */
public record CommandsNote(@Nullable FolderOutlet outlet) implements Closeable {
  public static final CommandsNote NONE = new CommandsNote(null);

  public static CommandsNote leave(
      Location out, Function<Part, OutputRequest> requests, List<Location> paths) {
    OutputRequest request = requests.apply(Part.UNKNOWN);
    try {
      Location folder = out.real();
      return folder instanceof LocalFile local && !staysOpenToWorkers(local)
          ? NONE
          : new CommandsNote(FolderOutlet.begin(folder, request, paths, new SystemScheduler()));
    } catch (IOException | PermacodeException theWorkersWillSay) {
      return NONE;
    }
  }

  /** Their user may be anyone who can write to the folder, or to the nearest one above it. */
  private static boolean staysOpenToWorkers(LocalFile out) throws IOException {
    if (new OutputFolder(out).hasRecords()) {
      return true;
    }
    Path nearest = out.path();
    while (!Files.exists(nearest)) {
      nearest = Objects.requireNonNull(nearest.getParent());
    }
    // The records take their folder's mode, whatever the umask.
    int umask = nearest.equals(out.path()) ? 0 : Audience.ownUmask();
    return nearest.getParent() != null && new LocalFile(nearest).passesOnItsWriters(umask);
  }

  void withdraw() throws IOException {
    if (outlet != null) {
      outlet.withdraw();
    }
  }

  @Override
  public void close() throws IOException {
    if (outlet != null) {
      outlet.close();
    }
  }
}

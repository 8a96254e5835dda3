package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.manifest.OutputFolder;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.FolderOutlet;
import dev.permacode.pipeline.output.Request;
import dev.permacode.store.Audience;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayDeque;
import java.util.Deque;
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
      Location out, Function<Part, Request> requests, int workers, List<Location> paths) {
    // Any part ends the note of a run that had another number of parts.
    Request request = requests.apply(new Part(0, workers + 1));
    try {
      Location folder = out.real();
      return folder instanceof LocalFile local && !makeForWorkers(local)
          ? NONE
          : new CommandsNote(FolderOutlet.begin(folder, request, paths, new SystemScheduler()));
    } catch (IOException | PermacodeException theWorkersWillSay) {
      return NONE;
    }
  }

  /** Only where whoever may write to the folder above can then write to this one. */
  private static boolean makeForWorkers(LocalFile out) throws IOException {
    if (new OutputFolder(out).hasRecords()) {
      return true;
    }
    Deque<Path> missing = new ArrayDeque<>();
    Path above = out.path();
    for (; !Files.exists(above); above = Objects.requireNonNull(above.getParent())) {
      missing.push(above);
    }
    boolean keepsItsWriters =
        Files.getOwner(above).equals(Files.getOwner(Path.of("/proc/self")))
            || Files.getPosixFilePermissions(above).contains(PosixFilePermission.OTHERS_WRITE);
    if (above.getParent() == null || !keepsItsWriters) {
      return false;
    }
    for (Path folder : missing) {
      new LocalFile(folder).makeLikeParent(Audience.EVERYONE);
    }
    return true;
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

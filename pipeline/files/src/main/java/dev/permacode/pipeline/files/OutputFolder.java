package dev.permacode.pipeline.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.formats.Destination;
import dev.permacode.formats.SpareCores;
import dev.permacode.pipeline.support.Folders;
import dev.permacode.pipeline.support.Json;
import dev.permacode.pipeline.support.Parallel;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A folder that several jobs may share, at the same time too.
 *
 * <p>A run claims its names before it does any work, and only then looks at the other claims, so of
 * two runs that want one name at least one sees the other and gives up. Files are written under
 * hidden names. When all are whole they are renamed, and the manifest follows.
 */
public final class OutputFolder implements Output {
  private final Path folder;

  /** The folder or, if this run made it, the nearest above that it did not make. */
  private final Path existing;

  private final boolean sync;
  private final Claim claim;
  private final Set<String> names;
  private final Closeable lock;

  /** Files of earlier runs of this job, which are the only ones that may be replaced. */
  private final Set<String> earlierFiles = new HashSet<>();

  private final Set<CodeColumn> earlierColumns = new LinkedHashSet<>();
  private final List<Claim> earlierRuns = new ArrayList<>();

  /** Found at the start and judged at the end, since a new one is without its lock for a moment. */
  private final List<Path> unstakedClaims;

  private final SpareCores cores =
      new SpareCores(new SystemScheduler(), Runtime.getRuntime().maxMemory());
  private boolean halfPublished;

  private OutputFolder(Path folder, Claim claim, boolean sync) throws IOException {
    this.folder = Folders.real(folder);
    existing = Folders.nearestExisting(this.folder);
    Files.createDirectories(this.folder);
    this.sync = sync;
    this.claim = claim;
    names = Set.copyOf(claim.files());
    unstakedClaims = Claim.unstakedIn(this.folder);
    lock = claim.stake(this.folder);
  }

  /** Lets a later claim and manifest be written sooner. */
  public static void preload() {
    Json.preload(Claim.class);
    Json.preload(Manifest.class);
  }

  /** Reserves the names, or refuses if a file could not be written there or would replace one. */
  public static OutputFolder claim(
      Path folder, Job job, List<String> files, List<CodeColumn> codeColumns, boolean sync) {
    Claim claim = new Claim(job, UUID.randomUUID().toString(), files, codeColumns);
    try {
      OutputFolder output = new OutputFolder(folder, claim, sync);
      try {
        output.checkOtherRuns();
        output.checkPlaces();
        return output;
      } catch (IOException | RuntimeException e) {
        output.close();
        throw e;
      }
    } catch (IOException e) {
      throw unwritable(folder, e);
    }
  }

  /** Refuses a folder that is among the inputs. */
  public static void checkOutside(Path folder, Inputs inputs) throws IOException {
    Path real = Folders.real(folder);
    for (Path searched : inputs.folders()) {
      if (real.startsWith(searched)) {
        throw PermacodeException.invalid(
            "--out %s is in the input folder %s, where a later run would read its codes as input."
                    .formatted(folder, searched)
                + " Choose a folder outside it.");
      }
    }
  }

  /** Refuses inputs whose outputs would fall on each other, on an input, or among the inputs. */
  public static void checkApart(Path folder, Inputs inputs) throws IOException {
    checkOutside(folder, inputs);
    Set<Path> sources = Set.copyOf(inputs.realPaths().values());
    Map<String, InputFile> byName = new HashMap<>();
    for (InputFile file : inputs.files()) {
      String source = file.source().name();
      Path target = folder.resolve(file.name());
      InputFile other = byName.put(file.name(), file);
      if (other != null) {
        throw PermacodeException.invalid(
            "%s and %s would both be written to %s. Rename one, or give a folder above both as PATH."
                .formatted(other.source().name(), source, target));
      }
      if (sources.contains(Folders.real(target))) {
        throw PermacodeException.invalid(
            "The output of %s would replace the input %s. Choose another --out."
                .formatted(source, target));
      }
      if (!Inputs.isData(target)) {
        throw PermacodeException.invalid(
            "The output of %s would have a name that readers pass over. Rename the file."
                .formatted(source));
      }
    }
  }

  private void checkOtherRuns() throws IOException {
    List<Claim> others = Claim.allIn(folder, claim);
    for (Manifest manifest : Manifest.allIn(folder)) {
      if (manifest.job().equals(claim.job())) {
        earlierFiles.addAll(manifest.files().keySet());
        earlierColumns.addAll(manifest.codeColumns());
      } else if (manifest.files().keySet().stream().anyMatch(names::contains)) {
        if (manifest.files().keySet().stream().anyMatch(this::exists)) {
          refuseAnyOf(manifest.files().keySet(), manifest.job(), "first remove all that it wrote");
        }
        // Someone has removed its files, to make room.
        Files.deleteIfExists(Manifest.fileOf(manifest.job(), folder));
      }
    }
    for (Claim other : others) {
      if (other.job().equals(claim.job())) {
        earlierFiles.addAll(other.files());
        earlierColumns.addAll(other.codeColumns());
        earlierRuns.add(other);
      } else if (other.files().stream().anyMatch(names::contains)) {
        if (other.isRunning(folder) || other.files().stream().anyMatch(this::exists)) {
          refuseAnyOf(other.files(), other.job(), "give the input another name");
        }
        // It died before it had written anything.
        other.withdraw(folder);
      }
    }
  }

  private void refuseAnyOf(Collection<String> files, Job owner, String remedy) {
    for (String name : files) {
      if (names.contains(name)) {
        throw PermacodeException.invalid(
            "%s belongs to %s. Choose another --out, or %s."
                .formatted(folder.resolve(name), owner, remedy));
      }
    }
  }

  private void checkPlaces() {
    for (String name : names) {
      Path target = folder.resolve(name);
      if (exists(name) && !(earlierFiles.contains(name) && Files.isRegularFile(target))) {
        throw PermacodeException.invalid(
            target + " exists already. Remove it, or choose another --out.");
      }
      Path above = Folders.nearestExisting(Folders.parentOf(target));
      if (!Files.isDirectory(above)
          || !Files.isWritable(above)
          || names.contains(folder.relativize(Folders.parentOf(target)).toString())) {
        throw PermacodeException.invalid(
            "%s can't be written, as there is no folder to write it in. Choose another --out."
                .formatted(target));
      }
    }
  }

  private boolean exists(String name) {
    return Files.exists(folder.resolve(name), NOFOLLOW_LINKS);
  }

  @Override
  public void write(long version, Contents contents) throws InterruptedException {
    try {
      List<Integer> indexes = IntStream.range(0, claim.files().size()).boxed().toList();
      Parallel.forEach(indexes, index -> writeDraft(index, contents));
      halfPublished = true;
      if (claim.job().replacesEarlierRuns()) {
        dropEarlierRuns();
      }
      for (int index : indexes) {
        publish(index);
      }
      writeManifest(version);
      halfPublished = false;
      clearAfterKilledRuns();
      claim.withdraw(folder);
      syncUpTo(folder, existing);
    } catch (IOException e) {
      throw unwritable(folder, e);
    }
  }

  private void clearAfterKilledRuns() throws IOException {
    for (Claim earlier : earlierRuns) {
      if (!earlier.isRunning(folder)) {
        earlier.withdraw(folder);
      }
    }
    for (Path draft : unstakedClaims) {
      try {
        if (!Claim.isLocked(draft)) {
          Files.deleteIfExists(draft);
        }
      } catch (IOException anotherUsers) {
        // It is in nobody's way, and this run's files are whole.
      }
    }
  }

  private void writeDraft(int index, Contents contents) throws IOException {
    Path draft = claim.draftOf(folder, index);
    Files.createDirectories(Folders.parentOf(draft));
    try (OutputStream out = Files.newOutputStream(draft, CREATE_NEW)) {
      contents.write(index, new Destination(out, cores, null));
    }
    syncIfAsked(draft);
  }

  /** Without its manifest the folder is incomplete, so no reader mixes old files with new. */
  private void dropEarlierRuns() throws IOException {
    for (String name : earlierFiles) {
      if (!names.contains(name) && folder.equals(folder.resolve(name).getParent())) {
        Files.deleteIfExists(folder.resolve(name));
      }
    }
    Files.deleteIfExists(Manifest.fileOf(claim.job(), folder));
  }

  private void publish(int index) throws IOException {
    String name = claim.files().get(index);
    Path draft = claim.draftOf(folder, index);
    if (earlierFiles.contains(name) || hasTwin(name)) {
      Files.move(draft, folder.resolve(name), ATOMIC_MOVE);
    } else {
      // A rename as well, but one that fails if another program has taken the name since.
      Files.move(draft, folder.resolve(name));
    }
    syncUpTo(Folders.parentOf(draft), folder);
  }

  /** Whether a run of this job that started later, while this one was stalled, wrote the file. */
  private boolean hasTwin(String name) throws IOException {
    if (!exists(name)) {
      return false;
    }
    checkOtherRuns();
    return earlierFiles.contains(name);
  }

  private void writeManifest(long version) throws IOException {
    SortedMap<String, Long> sizes = new TreeMap<>();
    earlierFiles.addAll(names);
    for (String name : earlierFiles) {
      if (names.contains(name) || exists(name)) {
        sizes.put(name, Files.size(folder.resolve(name)));
      }
    }
    List<CodeColumn> codeColumns =
        Stream.concat(
                claim.codeColumns().stream(),
                earlierColumns.stream().filter(column -> !names.contains(column.file())))
            .filter(column -> sizes.containsKey(column.file()))
            .map(column -> column.writtenBy(claim.job(), version))
            .distinct()
            .toList();
    Manifest manifest = new Manifest(claim.job(), version, sizes, codeColumns);
    manifest.writeTo(folder, claim.draftOfManifest(folder));
    syncIfAsked(folder);
  }

  private void syncUpTo(Path lowest, Path highest) throws IOException {
    syncIfAsked(lowest);
    if (!lowest.equals(highest)) {
      syncUpTo(Folders.parentOf(lowest), highest);
    }
  }

  private void syncIfAsked(Path path) throws IOException {
    if (sync) {
      Folders.sync(path);
    }
  }

  private static PermacodeException unwritable(Path folder, IOException cause) {
    return PermacodeException.invalid(
        "The output can't be written to %s: %s. Put that right, or choose another --out."
            .formatted(folder, FileErrors.reason(cause)));
  }

  /** Leaves nothing behind, but for the claim of a run that gave some files their names. */
  @Override
  public void close() throws IOException {
    try (lock) {
      if (halfPublished) {
        claim.deleteDrafts(folder);
      } else {
        claim.withdraw(folder);
      }
    }
  }
}

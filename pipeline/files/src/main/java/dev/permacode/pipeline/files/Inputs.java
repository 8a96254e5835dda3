package dev.permacode.pipeline.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Comparator.comparingLong;

import dev.permacode.core.FileErrors;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.store.LocalFile;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.Signals;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The files that a command's PATHs stand for. */
public final class Inputs implements AutoCloseable {
  public static final String STANDARD_STREAM = "-";

  /** What Hadoop, Spark, editors and desktops leave beside data. {@code _day=1} is a partition. */
  private static final Pattern NOT_DATA =
      Pattern.compile(
          "\\..*|_[^=]*|.*(~|\\.crc|\\._COPYING_|_\\$folder\\$)|Thumbs\\.db|desktop\\.ini",
          Pattern.DOTALL);

  private static final Pattern STRUCTURED = Pattern.compile("[^\\n]*[,;{\\x00-\\x1f&&[^\\r\\n]]");

  private final List<InputFile> files = new ArrayList<>();
  private final List<Path> folders = new ArrayList<>();
  private final @Nullable String format;
  private boolean formatUsed;
  private @Nullable NamelessFile copyOfStandardInput;

  private Inputs(@Nullable String format) {
    this.format = format;
  }

  /**
   * Finds the files, in an order that is the same on every machine. Standard input is read twice,
   * as any file is, so it is copied into {@code scratch}.
   *
   * @param format the ending for standard input, and for files that have none, as Hive's do
   */
  public static Inputs find(
      List<String> paths, String standardInputStem, @Nullable String format, Path scratch)
      throws IOException, InterruptedException {
    Inputs inputs = findOrNone(paths, standardInputStem, format, scratch);
    inputs.requireFiles(paths);
    UsageException.check(
        format == null || inputs.formatUsed,
        "A format can be given only for standard input, and for files with no dot in their names."
            + " Another file's name gives its format.");
    return inputs;
  }

  public static Inputs findOrNone(
      List<String> paths, String standardInputStem, @Nullable String format, Path scratch)
      throws IOException, InterruptedException {
    Inputs inputs = new Inputs(format);
    try {
      for (String path : paths) {
        if (path.equals(STANDARD_STREAM)) {
          inputs.addStandardInput(standardInputStem, scratch);
        } else if (Files.isDirectory(Path.of(path))) {
          inputs.addFolder(Path.of(path));
        } else if (path.contains("://") && !Files.exists(Path.of(path))) {
          throw PermacodeException.invalid(
              "A PATH is a local file or folder, not a URL. Copy or mount the data, or use Spark.");
        } else {
          inputs.addFile(Path.of(path));
        }
      }
      return inputs;
    } catch (IOException | InterruptedException | RuntimeException e) {
      inputs.close();
      throw e;
    }
  }

  public void requireFiles(List<String> paths) {
    if (files.isEmpty()) {
      throw PermacodeException.invalid(
          "There are no input files in %s. Names that start with . or _ are passed over."
              .formatted(String.join(", ", paths)));
    }
  }

  static boolean isData(Path path) {
    return !NOT_DATA.matcher(String.valueOf(path.getFileName())).matches();
  }

  private void addFile(Path path) {
    InputFile file = inputFile(String.valueOf(path.getFileName()), path);
    // A shell's folder/* brings markers and manifests with it.
    boolean known = Formats.knows(file.name()) || BitmapFormat.of(file.name()) != null;
    if (isData(path) || (known && !Manifest.isManifest(path))) {
      files.add(file);
    }
  }

  private void addFolder(Path root) throws IOException {
    List<InputFile> found = new ArrayList<>();
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes)
              throws IOException {
            if (!folder.equals(root) && !isData(folder)) {
              return FileVisitResult.SKIP_SUBTREE;
            }
            folders.add(folder.toRealPath());
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            if (isData(file)) {
              found.add(inputFile(root.relativize(file).toString(), file));
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException cause) throws IOException {
            if (file.equals(root) || isData(file)) {
              throw cause;
            }
            return FileVisitResult.CONTINUE;
          }
        });
    found.sort(Comparator.comparing(InputFile::name));
    files.addAll(found);
  }

  /** A name that gains an ending keeps it in the output, so that later commands can read that. */
  private InputFile inputFile(String name, Path path) {
    if (format == null || !isData(path) || String.valueOf(path.getFileName()).contains(".")) {
      return new InputFile(name, new Source(path));
    }
    formatUsed = true;
    return new InputFile(
        name + "." + format, new Source(new LocalFile(path), path + " as ." + format));
  }

  private void addStandardInput(String stem, Path scratch)
      throws IOException, InterruptedException {
    String name = stem + "." + Objects.requireNonNullElse(format, "txt");
    formatUsed = true;
    try {
      copyOfStandardInput = NamelessFile.createIn(scratch);
      // On another thread, because a read from a pipe can't be interrupted.
      Parallel.forEach(List.of(copyOfStandardInput.out()), System.in::transferTo);
    } catch (IOException e) {
      throw PermacodeException.invalid(
          "Standard input can't be copied to %s: %s. Choose another folder with --spill-dir."
              .formatted(scratch, FileErrors.reason(e)));
    }
    // Ctrl-C also ends whatever feeds the pipe, and the cut input looks whole.
    Signals.refuseIfAskedToStop();
    files.add(new InputFile(name, new Source(new LocalFile(copyOfStandardInput.path()), name)));
  }

  /** Whether standard input starts like a table, JSON or binary data, and not a list of values. */
  public boolean standardInputLooksStructured() throws IOException {
    if (copyOfStandardInput == null) {
      return false;
    }
    try (InputStream in = Files.newInputStream(copyOfStandardInput.path())) {
      return STRUCTURED.matcher(new String(in.readNBytes(4096), ISO_8859_1)).lookingAt();
    }
  }

  public List<InputFile> files() {
    return files;
  }

  /** Gives the outputs other names than the inputs'. */
  public void renameOutputs(UnaryOperator<String> rename) {
    files.replaceAll(file -> new InputFile(rename.apply(file.name()), file.source()));
  }

  /** Each file's real path, by the path that it is read through. Standard input has none. */
  Map<Path, Path> realPaths() throws IOException {
    Map<Path, Path> real = new LinkedHashMap<>();
    for (InputFile file : files) {
      Path path = ((LocalFile) file.source().location()).path();
      if (copyOfStandardInput == null || !path.equals(copyOfStandardInput.path())) {
        real.put(path, path.toRealPath());
      }
    }
    return real;
  }

  /** The real paths of every folder that was searched. */
  List<Path> folders() {
    return folders;
  }

  /** One writer's files: the largest first, each goes to the writer that has least so far. */
  public List<InputFile> share(Part part) {
    record Share(int writer, long bytes) {}
    PriorityQueue<Share> shares =
        new PriorityQueue<>(comparingLong(Share::bytes).thenComparingInt(Share::writer));
    for (int writer = 0; writer < Math.min(part.count(), files.size()); writer++) {
      shares.add(new Share(writer, 0));
    }
    List<InputFile> largestFirst = new ArrayList<>(files);
    largestFirst.sort(comparingLong(file -> -file.source().sizeBytes()));
    List<InputFile> mine = new ArrayList<>();
    for (InputFile file : largestFirst) {
      Share least = shares.remove();
      shares.add(new Share(least.writer(), least.bytes() + file.source().sizeBytes() + 1));
      if (least.writer() == part.index()) {
        mine.add(file);
      }
    }
    return mine;
  }

  @Override
  public void close() throws IOException {
    if (copyOfStandardInput != null) {
      copyOfStandardInput.close();
    }
  }
}

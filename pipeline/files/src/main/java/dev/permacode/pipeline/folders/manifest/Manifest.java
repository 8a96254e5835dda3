package dev.permacode.pipeline.folders.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.client.Mark;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.support.Json;
import dev.permacode.store.Location;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one part of a job wrote into a folder. An output is exactly the files that its manifests
 * name.
 *
 * @param mark of the job's own codes
 * @param also the same for its further columns
 * @param listing stands for the files that the job's parts shared out, if they did
 */
public record Manifest(
    Job job,
    Place place,
    @Nullable Mark mark,
    List<NamedMark> also,
    long listing,
    SortedMap<String, Entry> files) {
  static final int FORMAT = 2;

  /** Beside JSON data, a manifest has a first line that no reader of JSON takes. */
  private static final String NOT_DATA = "# This is Permacode's manifest, and not data.\n";

  private static final Pattern RANDOM_ID =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** Where it stands among the folder's other manifests. */
  public sealed interface Place permits Revised, Earlier {}

  /**
   * In a folder that has a log.
   *
   * @param run that wrote it
   * @param below the folder's name below the run's DIR, such as {@code day=1/}, or empty
   * @param folders in DIR's own manifest, those below it that the id has visited
   */
  public record Revised(Revision revision, String run, String below, Set<String> folders)
      implements Place {
    public Revised {
      folders = new TreeSet<>(folders);
    }
  }

  /**
   * From before revisions. It lies in DIR, and names the files of the folders below too.
   *
   * @param id that its load was given, or else empty
   * @param withdrawn whether it has lost files on purpose, and so refuses its job's late runs
   * @param withdrawnFiles those files, if they are known
   * @param finished false if it only stands for a claim
   */
  public record Earlier(String id, boolean withdrawn, Set<String> withdrawnFiles, boolean finished)
      implements Place {}

  /**
   * One file.
   *
   * @param codeColumns whether the job added them or found them in its input
   * @param content null in a manifest of the first release
   */
  public record Entry(long bytes, Map<String, NamedMark> codeColumns, @Nullable Content content) {}

  /** What tells a file from any other of its size. */
  public record Content(String crc32c, long rows, Optional<Input> input) {}

  /**
   * The file that an output was made from.
   *
   * @param path a real one, or empty for standard input
   * @param whole whether the fingerprint is of all of it, or only of the coded column
   */
  public record Input(String path, long bytes, boolean whole, String fingerprint) {
    public static Input of(OutputPlan.Fingerprint made, long content) {
      return new Input(
          Objects.toString(made.file().real(), ""),
          made.file().source().sizeBytes(),
          made.layout() != Layout.NEW_COLUMN_ONLY,
          Job.digest(
              Stream.concat(made.request().stream(), Stream.of(Long.toString(content))).toList()));
    }
  }

  /** The layout of docs/storage-format.md. The fields from {@code standing} on are format 1's. */
  @JsonInclude(JsonInclude.Include.NON_ABSENT)
  record Stored(
      Job job,
      Optional<String> id,
      Optional<Long> revision,
      Optional<String> run,
      Optional<String> below,
      Optional<Set<String>> folders,
      long version,
      Optional<Long> size,
      Map<String, Long> files,
      List<CodeColumn> codeColumns,
      Optional<String> mark,
      Optional<List<Also>> also,
      Optional<List<String>> marks,
      Optional<Map<String, Content>> contents,
      Optional<String> listing,
      Optional<Standing> standing,
      Optional<String> replacedBy,
      Optional<String> removedBy,
      Optional<Map<String, Input>> withdrawn,
      Optional<Map<String, Input>> withdrawnEmpty) {
    record Also(String dictionary, long version, long size, String mark) {
      static Also of(NamedMark origin) {
        Mark mark = origin.mark();
        return new Also(origin.dictionary(), mark.version(), mark.size(), mark.toString());
      }

      NamedMark origin() {
        return new NamedMark(dictionary, Mark.parse(mark));
      }
    }

    record Standing(String name, Optional<Manner> manner) {}

    record Manner(String options) {}

    Place place() {
      if (revision.isPresent()) {
        return new Revised(
            new Revision(id.orElseThrow(), revision.get()),
            run.orElseThrow(),
            below.orElseThrow(),
            folders.orElseThrow());
      }
      boolean isNamed =
          standing
              .map(known -> known.name.equals(job.id()))
              .orElseGet(() -> job.parts() > 1 || !looksRandom(job.id()));
      boolean isWithdrawn = replacedBy.isPresent() || removedBy.isPresent();
      return new Earlier(
          job.isLoad() && isNamed ? job.id() : "",
          isWithdrawn,
          Stream.concat(withdrawn.stream(), withdrawnEmpty.stream())
              .flatMap(inputs -> inputs.keySet().stream())
              .collect(toSet()),
          version > 0 || !job.isLoad() || !isWithdrawn || !files.isEmpty());
    }
  }

  static Manifest parse(Location file, byte[] text) {
    int start = text.length > 0 && text[0] == '#' ? Math.min(text.length, NOT_DATA.length()) : 0;
    byte[] json = start == 0 ? text : Arrays.copyOfRange(text, start, text.length);
    Stored stored = Json.parse(file.toString(), json, FORMAT, Stored.class);
    try {
      Manifest manifest = of(stored);
      if (manifest.fits(file.name())) {
        return manifest;
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException | NoSuchElementException e) {
      // A field is missing, or points nowhere.
    }
    throw Json.damaged(file.toString());
  }

  private static Manifest of(Stored stored) {
    var origins = CodeColumn.originsOf(stored.codeColumns, stored.marks.orElse(List.of()));
    Map<String, Content> contents = stored.contents.orElse(Map.of());
    SortedMap<String, Entry> files = new TreeMap<>();
    stored.files.forEach(
        (name, bytes) ->
            files.put(
                name, new Entry(bytes, origins.getOrDefault(name, Map.of()), contents.get(name))));
    String identity = stored.job.dictionaryIdentity();
    Mark unmarked = identity.isEmpty() ? null : Mark.ofFirstRelease(identity, stored.version);
    Optional<String> earlierOptions =
        stored.standing.flatMap(Stored.Standing::manner).map(Stored.Manner::options);
    return new Manifest(
        stored.job.withOptions(stored.job.options().or(() -> earlierOptions)),
        stored.place(),
        stored.mark.isPresent() ? Mark.parse(stored.mark.get()) : unmarked,
        stored.also.orElse(List.of()).stream().map(Stored.Also::origin).toList(),
        stored.listing.map(HexFormat::fromHexDigitsToLong).orElse(0L),
        files);
  }

  /** Runs delete the files of those that they replace, so no name may lead out of the folder. */
  private boolean fits(String fileName) {
    ManifestName name = ManifestName.parse(fileName);
    return place instanceof Revised revised
        ? name != null
            && name.equals(name(name.besideJson()))
            && files.keySet().stream().allMatch(Manifest::isPlainName)
            && revised.folders.stream().allMatch(folder -> isBelow(folder) && folder.endsWith("/"))
        : name == null && files.keySet().stream().allMatch(Manifest::isBelow);
  }

  /** Whether it is shaped like the id of a load that was given none. */
  public static boolean looksRandom(String id) {
    return RANDOM_ID.matcher(id).matches();
  }

  static boolean isPlainName(String name) {
    return !name.contains("/") && !name.isEmpty() && !name.equals(".") && !name.equals("..");
  }

  static boolean isBelow(String name) {
    return !name.startsWith("/") && !("/" + name + "/").contains("/../");
  }

  /** What comes before the last part of a file's name: {@code day=1/}, or nothing. */
  public static String folderOf(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }

  /** For one that is not from before revisions. */
  public Revised revised() {
    return (Revised) place;
  }

  public ManifestName name(boolean besideJson) {
    Revision revision = revised().revision;
    return new ManifestName(
        revision.idDigest(), revision.number(), new Part(job.part(), job.parts()), besideJson);
  }

  public Manifest with(Place newPlace, SortedMap<String, Entry> newFiles) {
    return new Manifest(job, newPlace, mark, also, listing, newFiles);
  }

  /** Whether all that it does is to say that its job was withdrawn. */
  public boolean isTombstone() {
    return place instanceof Earlier earlier && earlier.withdrawn && files.isEmpty();
  }

  public byte[] text(boolean besideJson) {
    Map<String, Long> sizes = new TreeMap<>();
    Map<String, Map<String, NamedMark>> origins = new TreeMap<>();
    Map<String, Content> contents = new TreeMap<>();
    files.forEach(
        (name, entry) -> {
          sizes.put(name, entry.bytes);
          origins.put(name, entry.codeColumns);
          if (entry.content != null) {
            contents.put(name, entry.content);
          }
        });
    List<String> marks = new ArrayList<>();
    Revised revised = revised();
    Stored stored =
        new Stored(
            job,
            Optional.of(revised.revision.id()),
            Optional.of(revised.revision.number()),
            Optional.of(revised.run),
            Optional.of(revised.below),
            Optional.of(revised.folders),
            mark == null ? 0 : mark.version(),
            Optional.ofNullable(mark).map(Mark::size),
            sizes,
            CodeColumn.listOf(origins, marks),
            Optional.ofNullable(mark).map(Mark::toString),
            also.isEmpty()
                ? Optional.empty()
                : Optional.of(also.stream().map(Stored.Also::of).toList()),
            Optional.of(marks),
            Optional.of(contents),
            listing == 0 ? Optional.empty() : Optional.of(HexFormat.of().toHexDigits(listing)),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty(),
            Optional.empty());
    return ((besideJson ? NOT_DATA : "") + Json.stored(FORMAT, stored) + "\n").getBytes(UTF_8);
  }

  /** What the file is made from, if that is known. */
  public Optional<Input> inputOf(String name) {
    return Optional.ofNullable(Objects.requireNonNull(files.get(name)).content)
        .flatMap(Content::input);
  }

  /** Whether the files that both have are made from the same inputs. */
  public boolean agreesWith(Manifest other) {
    return files.keySet().stream()
        .filter(name -> other.files.containsKey(name))
        .allMatch(
            name ->
                inputOf(name)
                    .map(Input::fingerprint)
                    .equals(other.inputOf(name).map(Input::fingerprint)));
  }

  /** The file's columns of codes. */
  public Map<String, NamedMark> codeColumnsOf(String name) {
    return Objects.requireNonNull(files.get(name)).codeColumns;
  }

  /** Of the codes that the job itself gave out or summed up, if it did and that is known. */
  public @Nullable NamedMark origin() {
    return mark == null || job.writesValues() ? null : new NamedMark(job.dictionary(), mark);
  }

  /** The same, for each of its columns. */
  public List<NamedMark> origins() {
    NamedMark first = origin();
    return first == null ? List.of() : Stream.concat(Stream.of(first), also.stream()).toList();
  }
}

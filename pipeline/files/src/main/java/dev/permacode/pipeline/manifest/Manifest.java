package dev.permacode.pipeline.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.Mark;
import dev.permacode.pipeline.support.Json;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What one job wrote into a folder. It is written last, so it also says that the job finished. An
 * output is exactly the files that its manifests name.
 *
 * @param version 0 for a load that was withdrawn before it finished
 * @param mark of the job's own codes
 * @param listing stands for the files that the job's parts shared out, if they did
 * @param links the real paths of those of a load's folders and files that it reached through a link
 * @param withdrawal null unless it has lost files on purpose. It then stays even with none left.
 */
public record Manifest(
    Job job,
    Standing standing,
    long version,
    @Nullable Mark mark,
    long listing,
    Map<String, String> links,
    SortedMap<String, Entry> files,
    @Nullable Withdrawal withdrawal)
    implements Account {
  static final String PREFIX = "_permacode-";
  private static final String ENDING = ".json";

  /** Beside JSON data, a manifest has an ending and a first line that no reader of JSON takes. */
  private static final String ENDING_BESIDE_JSON = ".manifest";

  private static final String NOT_DATA = "# This is Permacode's manifest, and not data.\n";
  private static final Pattern JSON_DATA = Pattern.compile("(?is).*\\.(nd)?jsonl?(\\.\\w+)?");

  /** What comes first in a manifest's file, and is enough to tell whether the rest matters. */
  public record Head(Job job, Standing standing, Collection<String> names) {
    /** A job of bitmaps may have a million. */
    public boolean hasAll(Set<String> others) {
      return Set.copyOf(names).containsAll(others);
    }

    static Head parse(Location file, InputStream in) throws IOException {
      PushbackInputStream text = new PushbackInputStream(in);
      int first = text.read();
      if (first == '#') {
        var _ = text.readNBytes(NOT_DATA.length() - 1);
      } else {
        text.unread(first);
      }
      return Json.skim(file.toString(), text, Head::parse);
    }

    private static @Nullable Head parse(Json.Fields fields) {
      Job job = null;
      Standing standing = null;
      List<String> names = null;
      while (job == null || names == null) {
        switch (fields.next()) {
          case null -> {
            return null;
          }
          case "job" -> job = fields.valueAs(Job.class);
          case "standing" -> standing = fields.valueAs(Standing.class);
          case "files" -> names = fields.keysOfValue();
          default -> fields.skipValue();
        }
      }
      return new Head(job, standing == null ? Standing.of(job) : standing, names);
    }
  }

  /**
   * One file.
   *
   * @param codeColumns whether the job added them or found them in its input
   * @param content null in a manifest of the first release
   */
  public record Entry(long bytes, Map<String, Origin> codeColumns, @Nullable Content content) {}

  /** What tells a file from any other of its size. */
  public record Content(String crc32c, long rows, Optional<Input> input) {
    public static String checksumText(CRC32C checksum) {
      return HexFormat.of().toHexDigits((int) checksum.getValue());
    }
  }

  /**
   * The file that an output was made from.
   *
   * @param path a real one, or empty for standard input
   * @param whole whether the fingerprint is of all of it, or only of the coded column
   */
  public record Input(String path, long bytes, boolean whole, String fingerprint) {}

  /** The layout of docs/storage-format.md. */
  record Stored(
      Job job,
      Optional<Standing> standing,
      long version,
      Optional<Long> size,
      Map<String, Long> files,
      List<CodeColumn> codeColumns,
      Optional<String> mark,
      Optional<List<String>> marks,
      Optional<Map<String, Content>> contents,
      Optional<String> listing,
      Optional<Map<String, String>> links,
      Optional<String> replacedBy,
      Optional<String> removedBy,
      Optional<Map<String, Input>> withdrawn,
      Optional<Map<String, Input>> withdrawnEmpty,
      Optional<String> request,
      Optional<Set<String>> listed,
      Optional<Set<String>> staged,
      Optional<Set<String>> goneFolders) {

    @Nullable Withdrawal readWithdrawal() {
      return replacedBy
          .or(() -> removedBy)
          .map(
              by ->
                  new Withdrawal(
                      by,
                      replacedBy.isPresent(),
                      withdrawn.orElse(Map.of()),
                      withdrawnEmpty.orElse(Map.of()),
                      request.orElse(""),
                      listed.orElse(Set.of()),
                      staged.orElse(Set.of()),
                      goneFolders.orElse(Set.of())))
          .orElse(null);
    }
  }

  static Manifest withNoFiles(Job job, Standing standing, Withdrawal withdrawal) {
    return new Manifest(job, standing, 0, null, 0, Map.of(), new TreeMap<>(), withdrawal);
  }

  public static boolean isBesideJson(String name) {
    return name.endsWith(ENDING_BESIDE_JSON);
  }

  public static boolean isManifest(String name) {
    return name.startsWith(PREFIX) && (name.endsWith(ENDING) || name.endsWith(ENDING_BESIDE_JSON));
  }

  static Manifest parse(Location file, byte[] text) {
    int start = text.length > 0 && text[0] == '#' ? Math.min(text.length, NOT_DATA.length()) : 0;
    byte[] json = start == 0 ? text : Arrays.copyOfRange(text, start, text.length);
    Stored stored = Json.parse(file.toString(), json, Stored.class);
    var origins = CodeColumn.originsOf(stored.codeColumns, stored.marks.orElse(List.of()));
    Map<String, Content> contents = stored.contents.orElse(Map.of());
    SortedMap<String, Entry> files = new TreeMap<>();
    stored.files.forEach(
        (name, bytes) ->
            files.put(
                name, new Entry(bytes, origins.getOrDefault(name, Map.of()), contents.get(name))));
    String identity = stored.job.dictionaryIdentity();
    Mark unmarked = identity.isEmpty() ? null : Mark.ofFirstRelease(identity, stored.version);
    return new Manifest(
        stored.job,
        stored.standing.orElseGet(() -> Standing.of(stored.job)),
        stored.version,
        stored.mark.isPresent() ? Mark.parse(stored.mark.get()) : unmarked,
        stored.listing.map(HexFormat::fromHexDigitsToLong).orElse(0L),
        stored.links.orElse(Map.of()),
        files,
        stored.readWithdrawal());
  }

  public boolean hasRows(String name) {
    Content content = Objects.requireNonNull(files.get(name)).content;
    return content == null || content.rows > 0;
  }

  /**
   * The same job, with only its other files.
   *
   * @param how null if nothing need stop the job from writing them again
   */
  public Manifest without(Collection<String> names, @Nullable Withdrawal how) {
    TreeMap<String, Entry> others = new TreeMap<>(files);
    Map<String, Input> inputs = new TreeMap<>();
    Map<String, Input> empty = new TreeMap<>();
    for (String name : names) {
      others.remove(name);
      inputOf(name).ifPresent(input -> (hasRows(name) ? inputs : empty).put(name, input));
    }
    Withdrawal all = how == null ? withdrawal : how.of(inputs, empty).after(withdrawal);
    return new Manifest(job, standing, version, mark, listing, links, others, all);
  }

  /** What stands for another part of the job, whose manifest has gone with its folder. */
  public Manifest forLostPart(Job part, Withdrawal how) {
    return new Manifest(part, standing, version, mark, listing, Map.of(), new TreeMap<>(), how);
  }

  /** Whether all that it does is to say that its job was withdrawn. */
  public boolean isTombstone() {
    return withdrawal != null && files.isEmpty();
  }

  @Override
  public Set<String> soughtInputs() {
    return withdrawal == null ? Set.of() : withdrawal.listed();
  }

  @Override
  public Set<String> stagedPaths() {
    return withdrawal == null ? Set.of() : withdrawal.staged();
  }

  @Override
  public Stream<String> namesEverHad() {
    return Stream.concat(
        names().stream(),
        withdrawal == null ? Stream.empty() : withdrawal.inputs().keySet().stream());
  }

  /** False for the tombstone of a claim. */
  public boolean hadFinished() {
    return version > 0 || !job.isLoad() || !isTombstone();
  }

  public byte[] text(boolean besideJson) {
    Map<String, Long> sizes = new TreeMap<>();
    Map<String, Map<String, Origin>> origins = new TreeMap<>();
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
    Optional<Withdrawal> lost = Optional.ofNullable(withdrawal);
    Stored stored =
        new Stored(
            job,
            Optional.of(standing),
            version,
            Optional.ofNullable(mark).map(Mark::size),
            sizes,
            CodeColumn.listOf(origins, marks),
            Optional.ofNullable(mark).map(Mark::toString),
            Optional.of(marks),
            Optional.of(contents),
            listing == 0 ? Optional.empty() : Optional.of(HexFormat.of().toHexDigits(listing)),
            Optional.of(links).filter(any -> !any.isEmpty()),
            lost.filter(Withdrawal::restated).map(Withdrawal::by),
            lost.filter(how -> !how.restated()).map(Withdrawal::by),
            lost.map(Withdrawal::inputs),
            lost.map(Withdrawal::emptyInputs),
            lost.map(Withdrawal::request),
            lost.map(Withdrawal::listed),
            lost.map(Withdrawal::staged).filter(any -> !any.isEmpty()),
            lost.map(Withdrawal::goneFolders).filter(any -> !any.isEmpty()));
    return ((besideJson ? NOT_DATA : "") + Json.stored(stored) + "\n").getBytes(UTF_8);
  }

  public String fileName(boolean besideJson) {
    return PREFIX + job.key() + (besideJson ? ENDING_BESIDE_JSON : ENDING);
  }

  public static boolean isJsonData(String name) {
    return JSON_DATA.matcher(name).matches();
  }

  @Override
  public Collection<String> names() {
    return files.keySet();
  }

  @Override
  public Optional<Input> inputOf(String name) {
    return Optional.ofNullable(Objects.requireNonNull(files.get(name)).content)
        .flatMap(Content::input);
  }

  @Override
  public Map<String, Origin> codeColumnsOf(String name) {
    return Objects.requireNonNull(files.get(name)).codeColumns;
  }

  @Override
  public @Nullable Origin origin() {
    return mark == null || job.writesValues() ? null : new Origin(job.dictionary(), mark);
  }
}

package dev.permacode.pipeline.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.client.Mark;
import dev.permacode.formats.store.Location;
import dev.permacode.pipeline.support.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The files that one run of a job means to write into a folder. While it is there, the folder is
 * unfinished. Nothing tells whether its run is still alive.
 *
 * @param inputs the real paths of the files that it reads
 * @param failed whether the run has given up, and only says so to those who would read the folder
 */
public record Claim(
    Job job,
    String run,
    List<String> names,
    Map<String, Map<String, Origin>> codeColumns,
    Set<String> inputs,
    boolean failed)
    implements Account {
  static final String PREFIX = ".permacode-";
  private static final String ENDING = ".claim";
  private static final String DRAFT = ".tmp";
  private static final Pattern OWN_DRAFT = Pattern.compile("\\.permacode-[0-9a-f-]{36}\\.tmp");

  /** The layout of docs/storage-format.md. */
  record Stored(
      Job job,
      String run,
      List<String> files,
      List<CodeColumn> codeColumns,
      Optional<List<String>> marks,
      Optional<Set<String>> inputs,
      Optional<Boolean> failed) {}

  static boolean isClaim(String name) {
    return name.endsWith(ENDING);
  }

  /**
   * Whether the name is that of a claim which is being written, or whose run was killed at that.
   */
  static boolean isDraftOfClaim(String name) {
    return OWN_DRAFT.matcher(name).matches();
  }

  static Claim parse(Location file, byte[] text) {
    Stored stored = Json.parse(file.toString(), text, Stored.class);
    return new Claim(
        stored.job,
        stored.run,
        stored.files,
        CodeColumn.originsOf(stored.codeColumns, stored.marks.orElse(List.of())),
        stored.inputs.orElse(Set.of()),
        stored.failed.orElse(false));
  }

  public byte[] text() {
    List<String> marks = new ArrayList<>();
    List<CodeColumn> columns = CodeColumn.listOf(codeColumns, marks);
    Stored stored =
        new Stored(
            job, run, names, columns, Optional.of(marks), Optional.of(inputs), Optional.of(failed));
    return Json.stored(stored).getBytes(UTF_8);
  }

  /** What is left of it when its run gives up: it holds no names. */
  public Claim asFailed() {
    return new Claim(job, run, List.of(), Map.of(), Set.of(), true);
  }

  public String fileName() {
    return PREFIX + run + ENDING;
  }

  public String draftTag() {
    return PREFIX + run + DRAFT;
  }

  public String draftTagOf(int file) {
    return PREFIX + run + "-" + file + DRAFT;
  }

  public String draftTagOfManifest() {
    return PREFIX + run + "-manifest" + DRAFT;
  }

  /** After this its run, if it lives, can publish nothing that it has written so far. */
  public void discardDrafts(Location folder) throws IOException {
    folder.resolve(Manifest.PREFIX + job.key()).discardDraft(draftTagOfManifest());
    for (int file = 0; file < names.size(); file++) {
      folder.resolve(names.get(file)).discardDraft(draftTagOf(file));
    }
  }

  @Override
  public Map<String, Origin> codeColumnsOf(String name) {
    return codeColumns.getOrDefault(name, Map.of());
  }

  /** With no version yet, it tells only the dictionary. */
  @Override
  public @Nullable Origin origin() {
    return job.writesValues() || job.dictionaryIdentity().isEmpty()
        ? null
        : new Origin(job.dictionary(), Mark.ofFirstRelease(job.dictionaryIdentity(), 0));
  }
}

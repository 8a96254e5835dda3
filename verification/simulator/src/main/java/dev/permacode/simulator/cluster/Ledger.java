package dev.permacode.simulator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.Version;
import dev.permacode.core.strings.Codes;
import dev.permacode.records.Command;
import dev.permacode.simulator.world.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The reference model of one dictionary. From nothing but the order of commits and the writers'
 * inputs it predicts every code, sharing none of the product's hashing, sorting or numbering.
 */
public final class Ledger {
  /** What one writer was given. An importer has codes too, and no load id of its own. */
  public record Input(
      String writer,
      String loadId,
      int part,
      int parts,
      List<@Nullable String> rows,
      Map<String, Long> codes) {
    public Input(String writer, String loadId, int part, int parts, List<@Nullable String> rows) {
      this(writer, loadId, part, parts, rows, Map.of());
    }

    public boolean isImport() {
      return !codes.isEmpty();
    }
  }

  /** A version as the catalog recorded it, and the strings that it should have added, in order. */
  public record Entry(
      Version recorded, Command.Commit commit, List<Input> inputs, List<String> added, long size) {}

  public final String dictionary;

  /** What each version added to every shard, in the catalog's words. */
  public final List<Change> changes = new ArrayList<>();

  private final Settings settings;
  private final Hasher64 hasher;
  private final List<Entry> entries = new ArrayList<>();
  private final NavigableMap<Long, String> byCode = new TreeMap<>();
  private final Map<String, Long> codes = new HashMap<>();
  private final Map<String, Integer> erasedIn = new TreeMap<>();
  private final Set<String> proposedToErase = new HashSet<>();

  /** The codes whose erasure has its list in the witness, and so may hold before it commits. */
  private final Set<Long> listed = new HashSet<>();

  /** Where each string is stored: at the code that a load would have given it. */
  private final Map<Long, String> byPosition = new HashMap<>();

  private int lostAfter = Integer.MAX_VALUE;

  Ledger(String dictionary, Settings settings) {
    this.dictionary = dictionary;
    this.settings = settings;
    this.hasher = Hashing.polymurHash2_0(0, settings.hashSeed());
  }

  Entry append(Version recorded, Command.Commit commit, List<Input> inputs) {
    List<String> added =
        inputs.stream()
            .flatMap(input -> input.rows.stream())
            .filter(row -> row != null && !codes.containsKey(row))
            .map(Objects::requireNonNull)
            .distinct()
            .sorted(
                Comparator.<String, Long>comparing(this::hash, Long::compareUnsigned)
                    .thenComparing(value -> value.getBytes(UTF_8), Arrays::compareUnsigned))
            .toList();
    long size = size(latest());
    long position = size;
    for (String value : added) {
      byPosition.put(++position, value);
      long code = inputs.getFirst().codes.getOrDefault(value, size + 1);
      codes.put(value, code);
      if (code <= size(latest()) || byCode.put(code, value) != null) {
        throw new Violation("OneCodeEach", "an import was committed with the spent code " + code);
      }
      size = Math.max(size, code);
    }
    entries.add(new Entry(recorded, commit, inputs, added, size));
    return entries.getLast();
  }

  /**
   * Whether an import is the last that happened, up to a version, so that only a resume may follow.
   */
  public boolean isHeldAt(long version) {
    return entries.subList(0, (int) version).reversed().stream()
        .filter(entry -> entry.recorded.kind() != Version.Kind.ERASE)
        .limit(1)
        .flatMap(entry -> entry.inputs.stream())
        .anyMatch(Input::isImport);
  }

  /** For the version that has just been appended. */
  void erase(long[] positions) {
    for (long position : positions) {
      erasedIn.putIfAbsent(Objects.requireNonNull(byPosition.get(position)), latest());
    }
  }

  void noteListed(long[] codes) {
    Arrays.stream(codes).forEach(listed::add);
  }

  void proposeToErase(long[] positions) {
    Arrays.stream(positions)
        .mapToObj(byPosition::get)
        .filter(Objects::nonNull)
        .forEach(proposedToErase::add);
  }

  public boolean isProposedToErase(long code) {
    return proposedToErase.contains(value(code));
  }

  public boolean isErased(String value, long version) {
    return erasedIn.getOrDefault(value, Integer.MAX_VALUE) <= version;
  }

  public Set<String> erased() {
    return erasedIn.keySet();
  }

  /** A node that has yet to hear of a later erasure may still give the value. */
  public boolean mayDecode(long code, long version, @Nullable String decoded) {
    return decoded == null
        ? listed.contains(code) || isErased(value(code), latest())
        : decoded.equals(value(code)) && !isErased(decoded, version);
  }

  /** The codes that the version has, rising. */
  public long[] codes(long version) {
    return byCode.headMap(size(version), true).keySet().stream().mapToLong(code -> code).toArray();
  }

  public boolean has(long code, long version) {
    return code <= size(version) && byCode.containsKey(code);
  }

  public long hash(String value) {
    return hasher.hashBytesToLong(value.getBytes(UTF_8)) & (-1L << -settings.hashBits());
  }

  public int shardOf(String value) {
    return (int) Math.unsignedMultiplyHigh(hash(value), settings.shards());
  }

  public List<Entry> entries() {
    return entries;
  }

  public boolean endsWith(Entry entry) {
    return !entries.isEmpty() && entries.getLast().equals(entry);
  }

  public int latest() {
    return entries.size();
  }

  /** For a fault that takes the later versions from every disk. */
  public void loseVersionsAfter(int kept) {
    lostAfter = kept;
  }

  /** The newest version that the disks must hold. */
  public int latestKept() {
    return Math.min(latest(), lostAfter);
  }

  public Optional<Entry> find(String loadId) {
    return entries.stream().filter(entry -> entry.recorded.loadId().equals(loadId)).findFirst();
  }

  /** The version's highest code. */
  public long size(long version) {
    return version == 0 ? settings.firstCode() - 1 : entries.get((int) version - 1).size;
  }

  /** The value's code in the version, or {@link Codes#NONE}. */
  public long code(@Nullable String value, long version) {
    long code = codes.getOrDefault(value, Codes.NONE);
    return code <= size(version) ? code : Codes.NONE;
  }

  public String value(long code) {
    return Objects.requireNonNull(byCode.get(code));
  }
}

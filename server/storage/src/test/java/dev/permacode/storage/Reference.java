package dev.permacode.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.Change;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * What a dictionary should hold, and what its catalog would say, worked out without storage. One
 * char of a value stands for one byte.
 */
final class Reference {
  /** A load's strings that had no code at its base, by shard and in segment order. */
  record Load(StagingId id, Head base, List<List<String>> candidates) {}

  final DictionarySpec spec;
  final Map<String, Long> codes = new LinkedHashMap<>();
  final List<Head> heads = new ArrayList<>();
  private final KeyedHash hash;
  private final Map<Integer, List<Step>> steps = new HashMap<>();
  private final Set<Long> openAttempts = new TreeSet<>();
  private long lastAttempt;

  Reference(int shards, int hashBits, long firstCode) {
    this(shards, 3, hashBits, firstCode);
  }

  Reference(int shards, int replicas, int hashBits, long firstCode) {
    this.spec = new DictionarySpec(0xD1C7, "test", 7, shards, replicas, hashBits, firstCode);
    this.hash = spec.hash();
    heads.add(spec.emptyHead());
  }

  /** The value with this number: mostly ids of a few shapes, and now and then any bytes. */
  static String value(int number) {
    Random random = new Random(Digests.mix(number));
    return switch (number % 8) {
      case 0 -> number == 0 ? "" : "user-" + number;
      case 1 -> "%08X/\u00e9\u00ff/%d".formatted(random.nextInt(), number);
      case 2 -> {
        byte[] bytes = new byte[number % 4000 == 1002 ? 65_535 : 8 + random.nextInt(250)];
        random.nextBytes(bytes);
        yield new String(bytes, ISO_8859_1);
      }
      default -> new UUID(random.nextLong(), random.nextLong()).toString();
    };
  }

  static List<String> numbered(int from, int to) {
    return IntStream.range(from, to).mapToObj(Reference::value).toList();
  }

  static Strings toStrings(Collection<String> values) {
    Strings strings = new Strings();
    values.forEach(value -> strings.add(value.getBytes(ISO_8859_1), 0, value.length()));
    return strings;
  }

  Head head() {
    return heads.getLast();
  }

  List<Step> steps(int shard) {
    return steps.computeIfAbsent(shard, _ -> new ArrayList<>());
  }

  Progress progress() {
    long[] open = openAttempts.stream().mapToLong(Long::longValue).toArray();
    return new Progress(spec.id(), head(), lastAttempt, open, false);
  }

  long codeAt(Head version, String value) {
    long code = codes.getOrDefault(value, Codes.NONE);
    return code <= version.size() ? code : Codes.NONE;
  }

  /** The distinct values by shard, in segment order. */
  List<List<String>> byShard(Collection<String> values) {
    Map<String, Long> hashes = new HashMap<>();
    values.forEach(value -> hashes.put(value, hash.of(toStrings(List.of(value)), 0)));
    List<List<String>> shards = new ArrayList<>();
    while (shards.size() < spec.shards()) {
      shards.add(new ArrayList<>());
    }
    hashes.keySet().stream()
        .sorted(
            Comparator.<String, Long>comparing(hashes::get, Long::compareUnsigned)
                .thenComparing(Comparator.naturalOrder()))
        .forEach(value -> shards.get(spec.shardOf(hashes.get(value))).add(value));
    return shards;
  }

  Load begin(Collection<String> values) {
    openAttempts.add(++lastAttempt);
    return new Load(new StagingId(lastAttempt, 1), head(), byShard(unknown(values)));
  }

  private List<String> unknown(Collection<String> values) {
    return values.stream().filter(value -> !codes.containsKey(value)).toList();
  }

  /** What a replica should acknowledge if the load were to commit now. */
  Acknowledgement finalSegment(Load load, int shard) {
    Strings fresh = toStrings(unknown(load.candidates().get(shard)));
    long digest = 0;
    for (int i = 0; i < fresh.count(); i++) {
      digest += hash.digestTerm(fresh, i, hash.of(fresh, i));
    }
    return new Acknowledgement(shard, fresh.count(), digest);
  }

  void abort(Load load) {
    openAttempts.remove(load.id().attempt());
  }

  void commit(Load load) {
    Head parent = head();
    long size = parent.size();
    List<Change.Segment> segments = new ArrayList<>();
    for (int shard = 0; shard < spec.shards(); shard++) {
      Acknowledgement added = finalSegment(load, shard);
      if (added.count() > 0) {
        long before = steps(shard).isEmpty() ? 0 : steps(shard).getLast().segment().shardDigest();
        long after = Digests.extendShard(before, size + 1, added.count(), added.digest());
        segments.add(new Change.Segment(shard, size + 1, added.count(), after));
      }
      for (String value : unknown(load.candidates().get(shard))) {
        codes.put(value, ++size);
      }
    }
    heads.add(new Head(parent.version() + 1, size, Digests.fold(parent.digest(), size)));
    segments.forEach(added -> steps(added.shard()).add(new Step(parent, head(), load.id(), added)));
    openAttempts.remove(load.id().attempt());
  }
}

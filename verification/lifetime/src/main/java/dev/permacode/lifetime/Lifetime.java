package dev.permacode.lifetime;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Assigned;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Import;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Mark;
import dev.permacode.client.Origin;
import dev.permacode.client.Permacode;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.store.Location;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An operator backs a dictionary up, gives its name to a stand-in, and drops it. Then it is
 * restored, rolled forward by an import, and given its name back. All the while, users load into
 * and erase from whichever has the name. It judges its own answers, and each step may fail and be
 * run again.
 */
public final class Lifetime {
  /** Is told of each check. */
  public interface Judge {
    void expect(String what, boolean met, Object detail);
  }

  /** No code of the original is higher, so the restore is resumed after this. */
  private static final int VALUES = 2000;

  private final String name;
  private final DictionaryOptions options;
  private final Location backup;
  private final Judge judge;
  private final Map<String, Answers> byIdentity = new ConcurrentHashMap<>();
  private final Queue<Consumer<Permacode>> stages;

  private String original = "";
  private String standIn = "";

  private Map<String, Long> imported = Map.of();

  /** Each of its dictionaries has a name that starts with this one. */
  public Lifetime(String name, DictionaryOptions options, Location backup, Judge judge) {
    this.name = name;
    this.options = options;
    this.backup = backup;
    this.judge = judge;
    RandomGenerator random = new SplittableRandom(name.hashCode());
    Consumer<Permacode> load = client -> assign(client.dictionary(name), random);
    this.stages =
        new ConcurrentLinkedQueue<>(
            List.of(
                client -> original = create(client, name + "-new"),
                client -> rename(client, original, name),
                load,
                this::backUp,
                client -> standIn = create(client, name + "-next"),
                load,
                this::backUp,
                load,
                client -> rename(client, original, name + "-old"),
                client -> rename(client, standIn, name),
                client -> drop(client, original),
                this::restore,
                this::rollForward,
                client -> readBack(client, name + "-restored"),
                client -> client.resume(name + "-restored", options.firstCode() + VALUES),
                client -> drop(client, standIn),
                client -> rename(client, original, name),
                load,
                this::readBack));
  }

  public boolean isOver() {
    return stages.isEmpty();
  }

  /** Tries the operator's next step. For one thread at a time. */
  public void advance(Permacode client) {
    stages.element().accept(client);
    stages.remove();
  }

  /** A client that keeps the dictionary open. For one thread at a time. */
  public final class User {
    private final Permacode client;
    private final RandomGenerator random;
    private @Nullable Dictionary kept;

    public User(Permacode client, long seed) {
      this.client = client;
      this.random = new SplittableRandom(seed);
    }

    public void step() {
      try {
        kept = kept == null ? client.dictionary(name) : kept;
        if (random.nextInt(4) == 0) {
          erase(kept, random);
        } else if (random.nextInt(6) == 0) {
          loadInTwoParts(kept, client.context().scheduler(), random);
        } else {
          assign(kept, random);
        }
      } catch (PermacodeException noneHasTheName) {
        noneHasTheName.rethrowUnless(Kind.NOT_FOUND);
      }
    }
  }

  private static List<String> rows(RandomGenerator random) {
    return random
        .ints(random.nextInt(1, 40), 1, VALUES)
        .mapToObj(most -> "value-" + random.nextInt(1 + most / (1 + most % 20)))
        .toList();
  }

  private Answers answers(String identity) {
    return byIdentity.computeIfAbsent(identity, _ -> new Answers(judge));
  }

  private void assign(Dictionary dictionary, RandomGenerator random) {
    List<String> rows = rows(random);
    Assigned answer = dictionary.getOrAssign(Strings.of(rows));
    answers(answer.mark().dictionary()).note(rows, answer.codes(), answer.mark());
  }

  /** Only several writers' work is moved early, and only their pieces share slices. */
  private void loadInTwoParts(Dictionary dictionary, Scheduler scheduler, RandomGenerator random) {
    String id = "parts-" + Long.toHexString(scheduler.randomLong());
    List<List<String>> parts = List.of(rows(random), rows(random));
    try (Load first = dictionary.begin(new LoadOptions(id, 0, 2, true));
        Load second = dictionary.begin(new LoadOptions(id, 1, 2, true))) {
      scheduler.parallel(
          2,
          2,
          part -> {
            Load load = part == 0 ? first : second;
            List<String> rows = parts.get(part);
            RowStream stream = load.newStream();
            stream.add(Strings.of(rows));
            stream.end();
            Mark mark = load.commit().mark();
            answers(mark.dictionary()).note(rows, stream.nextCodes(rows.size()), mark);
          });
    }
  }

  private void erase(Dictionary dictionary, RandomGenerator random) {
    List<String> rows = rows(random);
    Snapshot latest = dictionary.latest();
    Answers answers = answers(latest.mark().dictionary());
    Codes codes = latest.find(Strings.of(rows));
    answers.beginErasing(rows);
    latest.erase(codes);
    IntStream.range(0, rows.size())
        .filter(codes::has)
        .mapToObj(rows::get)
        .forEach(answers::noteErased);
  }

  private String create(Permacode client, String as) {
    try {
      return client.create(as, options).identity();
    } catch (PermacodeException byAnEarlierTry) {
      byAnEarlierTry.rethrowUnless(Kind.EXISTS);
      return client.dictionary(as).identity();
    }
  }

  /**
   * By its identity, since an earlier try's create may arrive late, and take a name that is free.
   */
  private static Optional<DictionaryInfo> find(Permacode client, String identity) {
    return client.list().stream().filter(it -> it.identity().equals(identity)).findAny();
  }

  private static void rename(Permacode client, String identity, String to) {
    String now = find(client, identity).orElseThrow().name();
    if (!now.equals(to)) {
      client.rename(now, to);
    }
  }

  private static void drop(Permacode client, String identity) {
    find(client, identity).ifPresent(it -> client.drop(it.name()));
  }

  private void backUp(Permacode client) {
    BackupRun.backUp(client, name, backup, Watcher.NONE);
  }

  /**
   * The backup lacks the later erasures, and the import will bring some of their values in again.
   */
  private void restore(Permacode client) {
    Backup newest = Backup.open(backup, OptionalLong.empty());
    RestoreRun.restore(client, newest, name + "-restored", options.replicas(), Watcher.NONE);
  }

  /** The import is refused if a pair that the backup had has changed. */
  private void rollForward(Permacode client) {
    imported = imported.isEmpty() ? answers(original).carryOver() : imported;
    try (Import pairs = client.dictionary(name + "-restored").beginImport(Reading.DEFAULT)) {
      Import.Pairs stream = pairs.newStream(Origin.UNNAMED);
      stream.add(Strings.of(List.copyOf(imported.keySet())), importedCodes());
      stream.end();
      pairs.check(true);
      pairs.commit();
    }
  }

  private Codes importedCodes() {
    return new Codes(imported.values().stream().mapToLong(code -> code).toArray());
  }

  /** Once it is over, this may be called again at any time. */
  public void readBack(Permacode client) {
    readBack(client, name);
  }

  private void readBack(Permacode client, String nameNow) {
    Set<String> erased = answers(original).erased();
    Snapshot latest = client.dictionary(nameNow).latest();
    List<String> values = List.copyOf(imported.keySet());
    judge.expect(
        "a restore that is rolled forward has every code",
        Arrays.equals(latest.find(Strings.of(values)).array(), importedCodes().array()),
        latest);
    Strings decoded = latest.decode(importedCodes());
    judge.expect(
        "a restore decodes all but the erased values",
        IntStream.range(0, values.size())
            .allMatch(row -> mayDecode(values.get(row), decoded.text(row), erased)),
        latest);
  }

  private boolean mayDecode(String value, @Nullable String decoded, Set<String> erased) {
    return decoded == null
        ? answers(original).mayBeErased(value)
        : decoded.equals(value) && !erased.contains(value);
  }
}

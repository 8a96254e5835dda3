package dev.permacode.faults.clients;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Import;
import dev.permacode.client.Origin;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Moves tables into new dictionaries, loads beside them and erases from them, trying each stage
 * until it is done. The record has no word for gaps or erasure, so this judges its own answers.
 */
final class Migrator {
  private static final int LOADED = 500;

  private final Library library;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final List<Table> moved = new CopyOnWriteArrayList<>();
  private Table moving;

  Migrator(Library library, Recorder recorder, SplittableRandom random) {
    this.library = library;
    this.recorder = recorder;
    this.random = random;
    this.moving = new Table();
  }

  void step() {
    if (moving.attempt(moving.stages.element())) {
      moving.stages.remove();
    }
    if (moving.stages.isEmpty()) {
      moved.add(moving);
      moving = new Table();
    }
    if (!moved.isEmpty()) {
      Table earlier = moved.get(random.nextInt(moved.size()));
      earlier.attempt(earlier::read);
    }
  }

  void awaitEveryTable() {
    recorder.expectSoon("a table moves in", () -> moved.isEmpty() ? "None has." : "");
    for (Table table : moved) {
      recorder.expectSoon(
          "a table that moved in can be read",
          () -> table.attempt(table::read) ? "" : table.name + " can't.");
    }
  }

  /** Its first values are imported, and the rest loaded. Those about the border are erased. */
  private final class Table {
    private final String name = "moved-" + Long.toHexString(random.nextLong());
    private final Subject subject = new Subject(name, 1, new Traffic(name, false));
    private final int imported = random.nextInt(LOADED, 20_000);
    private final List<String> values =
        Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
            .limit(imported + LOADED)
            .toList();
    private final int erasedFrom = imported - random.nextInt(1, 50);
    private final int erasedTo = imported + random.nextInt(1, 50);
    private final Queue<Runnable> stages =
        new ArrayDeque<>(
            List.of(
                this::create,
                this::importPairs,
                this::read,
                this::loadWhileHeld,
                () -> library.permacode.resume(name),
                this::load,
                this::erase,
                this::read));

    /** Those of the first values, as far as they are known. */
    private long[] codes;

    private boolean erased;
    private boolean mayExist;

    Table() {
      codes = random.longs(imported, 1, random.nextBoolean() ? 2 : 5).toArray();
      Arrays.parallelPrefix(codes, Long::sum);
    }

    boolean attempt(Runnable stage) {
      return recorder.attemptStep(subject, "migrator", stage);
    }

    private void create() {
      try {
        library.permacode.create(name, DictionaryOptions.defaults().withShards(3));
      } catch (PermacodeException e) {
        mayExist |= e.kind() == PermacodeException.Kind.OUTCOME_UNKNOWN;
        if (!mayExist || e.kind() != PermacodeException.Kind.EXISTS) {
          throw e;
        }
      }
    }

    private void importPairs() {
      try (Import pairs = library.open(subject).beginImport(Reading.DEFAULT)) {
        Import.Pairs stream = pairs.newStream(Origin.UNNAMED);
        stream.add(Strings.of(values.subList(0, imported)), new Codes(codes));
        stream.end();
        pairs.check(true);
        Import.Result result = pairs.commit();
        expect(
            "an import commits once, and whole",
            result.version() == 1 && Math.max(result.added(), result.known()) == imported);
      }
    }

    private long[] loadAll() {
      return library.open(subject).load("first", Strings.of(values)).codes().array();
    }

    private void loadWhileHeld() {
      expect("loads are held after an import", !attempt(this::loadAll));
    }

    private void load() {
      long[] got = loadAll();
      long last = codes[imported - 1];
      expect("a load keeps imported codes", Arrays.equals(Arrays.copyOf(got, imported), codes));
      expect(
          "new codes follow the imported ones",
          Arrays.equals(
              Arrays.stream(got).skip(imported).sorted().toArray(),
              LongStream.rangeClosed(last + 1, last + LOADED).toArray()));
      codes = got;
    }

    private void erase() {
      Codes doomed = new Codes(Arrays.copyOfRange(codes, erasedFrom, erasedTo));
      library.open(subject).latest().erase(doomed).awaitGone();
      erased = true;
    }

    private void read() {
      Snapshot latest = library.open(subject).latest();
      Codes found = latest.find(Strings.of(values.subList(0, codes.length)));
      expect("imported and erased values keep their codes", Arrays.equals(found.array(), codes));
      List<String> left =
          IntStream.range(0, codes.length)
              .mapToObj(i -> erased && i >= erasedFrom && i < erasedTo ? null : values.get(i))
              .toList();
      Strings got = latest.decode(new Codes(codes));
      expect(
          "just the erased codes decode to null",
          left.equals(IntStream.range(0, got.count()).mapToObj(got::text).toList()));
    }

    private void expect(String what, boolean met) {
      recorder.expect(what, met, name);
    }
  }
}

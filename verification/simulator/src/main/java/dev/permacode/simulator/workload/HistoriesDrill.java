package dev.permacode.simulator.workload;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Erasure;
import dev.permacode.client.Import;
import dev.permacode.client.Origin;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Coverage;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.MemoryLocation;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.store.Location;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An operator loads, alters, erases, imports, renames, drops, backs up, restores, catches up and
 * grows at random, while nodes lose power, voters fence or run twice, the witness is changed, and
 * every disk goes back to any earlier snapshot, of any history. Each resume names the least code
 * that passes, so only the witness stands in the way of a second one. No erased value may decode,
 * whatever is restored, and no other may be hidden.
 */
public final class HistoriesDrill {
  private static final List<String> NAMES = List.of("a", "b");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(6);
  private static final Pattern HIGHEST = Pattern.compile("has seen codes of '.' up to (\\d+)");

  private static final Pattern NULL = Pattern.compile("none-\\d+");

  private record Saved(String identity, Location folder) {}

  private final Cluster cluster;
  private final Chance chance;
  private final Coverage coverage;
  private final Recollection told = new Recollection();
  private final List<Map<Address, Drive.Image>> snapshots = new ArrayList<>();
  private final List<Saved> backups = new ArrayList<>();
  private int serial;
  private boolean hasGoneBack;

  /** From then on the witness may know codes that the catalog doesn't, and so it must last. */
  private boolean hasLostAnything;

  private HistoriesDrill(Cluster original) {
    this.cluster = Cluster.unwatched(original.world.apart("histories"), original.settings);
    this.chance = cluster.chance;
    this.coverage = original.coverage;
    cluster.world.allowLoggedErrors(true);
  }

  /** On a new cluster with the same settings, whose witness must last. */
  public static void run(Workload workload) {
    new HistoriesDrill(workload.cluster).play();
  }

  private void play() {
    cluster.world.runFor(Duration.ofSeconds(5));
    if (chance.oneIn(3)) {
      restoreALostOriginal();
    }
    for (int step = 0; step < 50; step++) {
      if (cluster.voters() >= 3 && cluster.leader().isPresent() && chance.oneIn(12)) {
        actAroundAFence(
            new FenceMishap(
                cluster, cluster.leader().orElseThrow(), () -> awaitEnd(start(this::act))));
        continue;
      } else if (mayRunTwice() && chance.oneIn(25)) {
        actOnTwoSides(new SecondMajority(cluster, cluster.leader().orElseThrow()));
        continue;
      } else if (!hasLostAnything && chance.oneIn(25)) {
        changeTheWitness();
      }
      SimProcess operator = start(this::act);
      if (!snapshots.isEmpty() && chance.oneIn(8)) {
        cluster.world.runUntil(() -> !operator.isAlive(), chance.millis(1, 1_000));
        operator.kill();
        goBack(chance.below(snapshots.size()));
        continue;
      }
      boolean losesPower = chance.oneIn(12);
      if (losesPower) {
        cluster.world.runFor(chance.millis(1, 200));
        chance.pick(cluster.hosts()).losePower();
        cluster.hosts().forEach(Host::startIfDown);
      }
      awaitEnd(operator);
      if (!losesPower && chance.oneIn(4)) {
        takeSnapshot();
      }
    }
  }

  private void takeSnapshot() {
    cluster.world.log("operator", () -> "takes snapshot " + snapshots.size());
    snapshots.add(
        cluster.hosts().stream()
            .collect(Collectors.toMap(Host::address, it -> it.drive().imageAfterPowerLoss())));
  }

  /**
   * Only the witness then knows the codes that followed the backup, in the original or in what took
   * its place. That takes seven steps in one order, which chance hardly ever plays.
   */
  private void restoreALostOriginal() {
    String name = NAMES.getFirst();
    takeSnapshot();
    awaitEnd(start(client -> add(client, name)));
    take(name, Step.LOAD, Step.BACK_UP, Step.LOAD, Step.ERASE);
    if (backups.isEmpty()) {
      return;
    }
    Consumer<Permacode> restoreTheFirst = client -> restore(client, backups.getFirst(), name, 0);
    if (chance.oneIn(2)) {
      take(name, Step.DROP);
      awaitEnd(start(restoreTheFirst));
      take(name, Step.RESUME);
    } else if (chance.oneIn(2)) {
      take(name, Step.GROW, Step.REPLACE, Step.RESUME);
    }
    if (chance.oneIn(2)) {
      take(name, Step.DROP);
    }
    if (chance.oneIn(2)) {
      changeTheWitness();
    }
    goBack(0);
    awaitEnd(start(restoreTheFirst));
    int loads = serial;
    take(name, Step.RESUME, Step.RESUME);
    coverage.reachIf(serial > loads, Case.RESTORE_RESUMED_AFTER_ITS_ORIGINAL_WAS_LOST);
  }

  private void take(String name, Step... steps) {
    for (Step step : steps) {
      awaitEnd(
          start(
              client -> {
                List<DictionaryInfo> all = client.list();
                named(name, all).ifPresent(it -> take(client, step, it, all));
              }));
    }
  }

  /**
   * By the manual's steps for one that is lost, so it learns only what the catalog knows. If the
   * cluster doesn't take it, the old one comes back.
   */
  private void changeTheWitness() {
    cluster.world.log("operator", () -> "changes the witness");
    Map<String, byte[]> files = cluster.witness.files();
    Map<String, byte[]> old = new TreeMap<>(files);
    restartAfter(() -> files.keySet().removeIf(name -> !name.startsWith("erasures/")));
    told.noteStopOfAll();
    awaitEnd(
        start(
            client -> {
              if (client.list().isEmpty()) {
                create(client, NAMES.getLast());
              }
              client.resumeWithNothingLost();
            }));
    if (cluster.witness.positions().isEmpty()) {
      restartAfter(() -> files.putAll(old));
    } else {
      coverage.reach(Case.WITNESS_CHANGED_AMID_COMMANDS);
    }
  }

  private void restartAfter(Runnable change) {
    cluster.hosts().forEach(Host::losePower);
    change.run();
    cluster.hosts().forEach(Host::startIfDown);
  }

  private void awaitEnd(SimProcess operator) {
    Recollection.require(
        cluster.world.runUntil(() -> !operator.isAlive(), TIMEOUT.multipliedBy(20)),
        "a command never ended");
  }

  private void actAroundAFence(FenceMishap mishap) {
    SimProcess operator = start(this::act);
    cluster.world.runUntil(() -> !operator.isAlive(), Duration.ofMillis(chance.anyScale(1, 3_000)));
    mishap.failTheWitnessOrNot();
    cluster.world.runUntil(() -> !operator.isAlive(), chance.millis(1, 5_000));
    operator.kill();
    int fences = cluster.witness.fences();
    long setAside = logsSetAside();
    mishap.silenceTheLeader();
    noteSetback(mishap);
    for (int left = chance.between(1, 2); left > 0; left--) {
      awaitEnd(start(this::act));
    }
    mishap.end();
    if (cluster.witness.fences() > fences && logsSetAside() > setAside) {
      // Only now can the old leader's node tell of an unconfirmed change that is lost.
      noteSetback(mishap);
    }
    coverage.reachIf(
        cluster.witness.fences() > fences && mishap.setback != FenceMishap.Setback.NONE,
        Case.FENCE_AFTER_A_RESTORE_AMID_COMMANDS);
    coverage.reachIf(logsSetAside() > setAside, Case.UNWITNESSED_ENTRIES_LOST);
  }

  /** With fewer replicas, the end of one of the two would lose the last copy of some strings. */
  private boolean mayRunTwice() {
    return cluster.voters() >= 3
        && cluster.settings.replicas() >= 3
        && cluster.leader().isPresent();
  }

  /** After each command on one side, the other must refuse, or show what that one does. */
  private void actOnTwoSides(SecondMajority sides) {
    int fences = cluster.witness.fences();
    List<String> setAside = filesSetAside().toList();
    for (int left = chance.between(1, 3); left > 0; left--) {
      boolean isOld = chance.oneIn(4);
      Map<String, Sight> seen = new TreeMap<>();
      SimProcess operator = start(this::act);
      sides.place(operator, isOld);
      awaitEnd(operator);
      for (boolean side : List.of(isOld, !isOld)) {
        SimProcess reader = start(SHORT_TIMEOUT, client -> lookAtEachName(client, seen));
        sides.place(reader, side);
        awaitEnd(reader);
      }
      coverage.reachIf(
          cluster.witness.fences() > fences && !seen.isEmpty(), Case.A_VOTER_IN_TWO_MAJORITIES);
    }
    sides.end();
    if (!filesSetAside().allMatch(setAside::contains)) {
      // A node has heard of a change that was never confirmed, so loads may stop.
      noteLoss();
    }
  }

  /** The dictionary that had a name, or 0 for none, and its latest version. */
  private record Sight(long dictionary, long version) {}

  private void lookAtEachName(Permacode client, Map<String, Sight> seen) {
    for (String name : NAMES) {
      Sight now = new Sight(0, 0);
      try {
        Dictionary dictionary = client.dictionary(name);
        Snapshot latest = dictionary.latest();
        now = new Sight(dictionary.id(), latest.version());
      } catch (PermacodeException refused) {
        refused.rethrowUnless(Kind.NOT_FOUND);
      }
      Sight before = seen.getOrDefault(name, now);
      Recollection.require(
          now.dictionary() == before.dictionary() && now.version() >= before.version(),
          "'%s' is %s on one side, after %s on the other".formatted(name, now, before));
      seen.put(name, now);
    }
    decodeEach(client, client.list());
  }

  private long logsSetAside() {
    return filesSetAside().count();
  }

  private Stream<String> filesSetAside() {
    return cluster.hosts().stream()
        .flatMap(it -> it.drive().names().stream())
        .filter(name -> name.contains("set-aside"));
  }

  private void noteSetback(FenceMishap mishap) {
    if (mishap.setback != FenceMishap.Setback.NONE) {
      noteLoss();
    }
  }

  private void noteLoss() {
    told.noteStopOfAll();
    hasLostAnything = true;
  }

  private void goBack(int chosen) {
    cluster.world.log("FAULT", () -> "every disk goes back to snapshot " + chosen);
    Map<Address, Drive.Image> disks = snapshots.get(chosen);
    cluster.hosts().forEach(it -> it.stopWith(disks.getOrDefault(it.address(), Drive.Image.EMPTY)));
    cluster.hosts().forEach(Host::startIfDown);
    noteLoss();
    hasGoneBack = true;
  }

  private SimProcess start(Consumer<Permacode> command) {
    return start(TIMEOUT, command);
  }

  private SimProcess start(Duration timeout, Consumer<Permacode> command) {
    SimProcess process = cluster.newClient("operator");
    process.execute(
        () -> {
          try {
            command.accept(cluster.connect(process, ClientOptions.defaults().withTimeout(timeout)));
          } catch (PermacodeException refused) {
            cluster.world.log("operator", () -> "is told: " + refused.getMessage());
            Recollection.require(refused.kind() != Kind.INTERNAL, refused.getMessage());
          }
          process.kill();
        });
    return process;
  }

  private void decodeEach(Permacode client, List<DictionaryInfo> all) {
    for (DictionaryInfo each : all) {
      try {
        Dictionary dictionary = client.dictionary(each.name());
        decodeAll(
            each.state() == DictionaryInfo.State.CATCHING_UP
                ? dictionary.latest()
                : dictionary.at(each.version()),
            each);
      } catch (PermacodeException refused) {
        Recollection.require(refused.kind() != Kind.INTERNAL, refused.getMessage());
      }
    }
  }

  private void act(Permacode client) {
    List<DictionaryInfo> all = client.list();
    all.forEach(told::checkState);
    decodeEach(client, all);
    String name = chance.oneIn(2) ? NAMES.getFirst() : chance.pick(NAMES);
    DictionaryInfo it = named(name, all).orElse(null);
    if (it == null) {
      add(client, name);
      return;
    }
    Step step =
        chance.oneIn(3)
            ? (it.state() == DictionaryInfo.State.OPEN ? Step.LOAD : Step.RESUME)
            : chance.pick(List.of(Step.values()));
    take(client, step, it, all);
  }

  private static Optional<DictionaryInfo> named(String name, List<DictionaryInfo> all) {
    return all.stream().filter(it -> it.name().equals(name)).findAny();
  }

  private void take(Permacode client, Step step, DictionaryInfo it, List<DictionaryInfo> all) {
    String name = it.name();
    cluster.world.log("operator", () -> "does " + step + " on " + it);
    switch (step) {
      case LOAD -> load(client, it);
      case RESUME -> resume(client, it);
      case ALTER -> {
        for (int left = chance.between(1, 3); left > 0; left--) {
          addNulls(client, name, Stream.of("none-" + ++serial));
        }
      }
      case ERASE -> erase(client, it);
      case IMPORT -> importLaterCodes(client, it);
      case BACK_UP -> backUp(client, it);
      case HOLD -> client.hold(name);
      case CATCH_UP -> {
        List<Saved> own =
            backups.stream().filter(each -> each.identity().equals(it.identity())).toList();
        if (!own.isEmpty()) {
          restore(client, chance.oneIn(2) ? own.getLast() : chance.pick(own), name, 0);
        }
      }
      case GROW -> grow(client, it, all);
      case REPLACE -> replace(client, it, all);
      case RENAME -> {
        told.noteRename(it);
        client.rename(name, otherThan(name));
      }
      case DROP -> {
        if (chance.oneIn(2) && it.state() != DictionaryInfo.State.RESTORING) {
          backUp(client, it);
        }
        told.noteDrop(it);
        client.drop(name);
      }
    }
  }

  private enum Step {
    LOAD,
    RESUME,
    ALTER,
    ERASE,
    IMPORT,
    BACK_UP,
    HOLD,
    CATCH_UP,
    GROW,
    REPLACE,
    RENAME,
    DROP
  }

  private void add(Permacode client, String name) {
    if (backups.isEmpty() || chance.oneIn(4)) {
      create(client, name);
    } else {
      int chosen = chance.below(backups.size());
      cluster.world.log("operator", () -> "restores backup " + chosen + " as " + name);
      restore(client, backups.get(chosen), name, 0);
      coverage.reachIf(hasGoneBack, Case.BACKUP_RESTORED_AFTER_LOST_HISTORY);
    }
  }

  private void create(Permacode client, String name) {
    cluster.world.log("operator", () -> "creates " + name);
    client.create(
        name, DictionaryOptions.defaults().withShards(2).withReplicas(cluster.settings.replicas()));
  }

  private static String otherThan(String name) {
    return NAMES.get(1 - NAMES.indexOf(name));
  }

  private void restore(Permacode client, Saved saved, String name, int shards) {
    try (Backup backup = Backup.open(saved.folder(), OptionalLong.empty())) {
      RestoreRun.restore(
          client,
          backup,
          new RestoreRun.Wish(name, cluster.settings.replicas(), shards, false),
          LocalCarrier.of(saved.folder()),
          Watcher.NONE);
    }
  }

  /** Makes a copy in more shards or has it catch up, and may then let it take over. */
  private void grow(Permacode client, DictionaryInfo info, List<DictionaryInfo> all) {
    backUp(client, info);
    restore(
        client,
        backups.getLast(),
        otherThan(info.name()),
        all.size() > 1 ? 0 : info.shards() + (info.shards() < 16 ? info.shards() : 0));
    if (chance.oneIn(3)) {
      replace(client, info, client.list());
    }
  }

  private void replace(Permacode client, DictionaryInfo info, List<DictionaryInfo> all) {
    all.stream()
        .filter(it -> it.id() != info.id() && it.identity().equals(info.identity()))
        .forEach(told::noteRename);
    client.replace(info.name(), otherThan(info.name()));
    Snapshot copy = client.dictionary(info.name()).latest();
    Recollection.require(
        copy.version() >= info.version() && copy.size() >= info.size(),
        "a copy that lacks versions has taken over");
    decodeAll(copy, info);
  }

  private void backUp(Permacode client, DictionaryInfo info) {
    Location folder = new MemoryLocation();
    BackupRun.backUp(client, info.name(), folder, Watcher.NONE);
    cluster.world.log("operator", () -> "has backup " + backups.size());
    backups.add(new Saved(info.identity(), folder));
  }

  private void load(Permacode client, DictionaryInfo info) {
    load(client, info, "value-" + ++serial);
    loadALostValue(client, info);
  }

  /** As when a lost hour is loaded again. An erased value must stay so under its new code. */
  private void loadALostValue(Permacode client, DictionaryInfo info) {
    boolean isErased = !chance.oneIn(3);
    List<String> values = told.valuesOf(info, isErased);
    Codes held = client.dictionary(info.name()).latest().find(Strings.of(values));
    List<String> lost =
        IntStream.range(0, values.size())
            .filter(row -> !held.has(row))
            .mapToObj(values::get)
            .toList();
    if (!lost.isEmpty()) {
      String value = chance.pick(lost);
      told.noteLoadingAgain(info, value);
      load(client, info, value);
      coverage.reachIf(isErased, Case.ERASED_VALUE_LOADED_UNDER_A_NEW_CODE);
    }
  }

  private void load(Permacode client, DictionaryInfo info, String value) {
    Dictionary dictionary = client.dictionary(info.name());
    long code = dictionary.load(Strings.of(List.of(value))).codes().get(0);
    cluster.world.log("operator", () -> "gets code " + code);
    Snapshot latest = dictionary.latest();
    told.noteLoad(info, new Recollection.Pair(value, code), latest);
    decodeAll(latest, info);
  }

  /**
   * It may be stopped, or a restore from before an erasure, and must hide the erased values all the
   * same.
   */
  private void decodeAll(Snapshot version, DictionaryInfo info) {
    for (long code : version.codes(0, version.count()).toArray()) {
      boolean wasErased =
          told.checkDecoded(info, code, version.decode(new Codes(new long[] {code})).text(0));
      coverage.reachIf(
          wasErased && info.state() != DictionaryInfo.State.OPEN,
          Case.ERASED_VALUE_HIDDEN_WHILE_STOPPED_OR_HELD);
    }
  }

  private static void addNulls(Permacode client, String name, Stream<String> more) {
    List<String> added = more.toList();
    client
        .dictionary(name)
        .alter(
            rule ->
                rule.withNulls(
                    Stream.concat(rule.nulls().stream(), added.stream()).distinct().toList()));
  }

  private void erase(Permacode client, DictionaryInfo info) {
    Dictionary dictionary = client.dictionary(info.name());
    Snapshot latest = dictionary.latest();
    long index = chance.below((int) Math.max(1, latest.count()));
    for (long code : latest.codes(index, index + 1).toArray()) {
      Codes one = new Codes(new long[] {code});
      Recollection.Erasing erasing = told.new Erasing(info, code, latest.decode(one).text(0));
      Erasure erasure;
      try {
        erasure = latest.erase(one);
      } catch (PermacodeException failure) {
        if (failure.kind() != Kind.OUTCOME_UNKNOWN) {
          erasing.noteRefused();
        }
        throw failure;
      }
      erasure.awaitHidden();
      erasing.noteDone();
    }
  }

  private void importLaterCodes(Permacode client, DictionaryInfo info) {
    for (Recollection.Pair pair : told.pairsAbove(info)) {
      try (Import pairs = client.dictionary(info.name()).beginImport(Reading.DEFAULT)) {
        Import.Pairs stream = pairs.newStream(Origin.UNNAMED);
        stream.add(Strings.of(List.of(pair.value())), new Codes(new long[] {pair.code()}));
        stream.end();
        pairs.check(true);
        pairs.commit();
      }
    }
  }

  /** Follows each refusal's advice, and no more. */
  private void resume(Permacode client, DictionaryInfo info) {
    long after = info.size();
    boolean oldRule = false;

    for (int tries = 0; tries < 6; tries++) {
      try {
        boolean onlyHeld =
            info.state() == DictionaryInfo.State.HELD && after == info.size() && !oldRule;
        if (oldRule) {
          client.resumeUnderOldRule(info.name(), after);
        } else if (onlyHeld) {
          client.resume(info.name());
        } else {
          client.resume(info.name(), after);
        }
        load(client, info);
        return;
      } catch (PermacodeException refused) {
        refused.rethrowUnless(Kind.INVALID);
        String advice = refused.getMessage();
        cluster.world.log("operator", () -> "is advised: " + advice);
        Matcher highest = HIGHEST.matcher(advice);
        if (highest.find()) {
          after = Long.parseLong(highest.group(1));

        } else if (advice.contains("wide margin")) {
          after =
              told.pairsAbove(info).stream()
                      .mapToLong(Recollection.Pair::code)
                      .reduce(after, Math::max)
                  + 1;
        } else if (advice.contains("The lost rule")) {
          addNulls(client, info.name(), NULL.matcher(advice).results().map(MatchResult::group));
          oldRule = true;
        } else {
          throw refused;
        }
      }
    }
    Recollection.require(false, "the advice of resume leads nowhere");
  }
}

package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.Carrier;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.backup.RestoreRun;
import dev.permacode.backup.Summary;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Import;
import dev.permacode.client.Origin;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionaryInfo;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.BackupManifest;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessRecord;
import dev.permacode.simulator.world.Drive;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;

/** An operator's commands, for tests that mix them with lost history. */
abstract class OperatedCluster extends ScriptedCluster {
  @TempDir Path backup;

  OperatedCluster(Scene scene) {
    super(scene);
  }

  void run(Consumer<Permacode> work) {
    call(
        it -> {
          work.accept(it);
          return true;
        });
  }

  void backUp(String name) {
    call(it -> BackupRun.backUp(it, name, new LocalFile(backup), Watcher.NONE));
  }

  /** The way on that a fork's refusal names, up to the resume. */
  void saveDropAndRestoreTheStopped(String name) {
    backup = backup.resolve("stopped");
    Location folder = new LocalFile(backup);
    call(it -> BackupRun.backUpStopped(it, name, BackupRun.Destination.of(folder), Watcher.NONE));
    call(it -> it.drop(name));
    restoreBackupAs(name);
  }

  void restoreBackupAs(String name) {
    call(it -> restoreBackup(it, name));
  }

  Summary restoreBackup(Permacode client, String name) {
    Backup newest = Backup.open(new LocalFile(backup), OptionalLong.empty());
    return RestoreRun.restore(client, newest, name, 3, Watcher.NONE);
  }

  /** With 0 shards, as many as it has. */
  Summary restoreBackup(Permacode client, String name, int shards, Watcher watcher) {
    Location folder = new LocalFile(backup);
    try (Backup newest = Backup.open(folder, OptionalLong.empty())) {
      return RestoreRun.restore(
          client,
          newest,
          new RestoreRun.Wish(name, 3, shards, false),
          LocalCarrier.of(folder),
          watcher);
    }
  }

  /** Gives the catalog the backup's versions, and the nodes none of their strings. */
  boolean restoreOnlyRecords(Permacode client, String name) {
    Carrier.Maker dying =
        shards ->
            new Carrier() {
              @Override
              public List<BackupManifest.Part> copy(
                  int run, List<Addition> additions, LongConsumer copied) {
                throw new UnsupportedOperationException();
              }

              @Override
              public List<BackupManifest.Part> rewrite(int run, List<Rewrite> parts) {
                throw new UnsupportedOperationException();
              }

              @Override
              public Optional<Reply.Wanted> feed(int node, Optional<Delivery> delivery) {
                throw PermacodeException.unavailable("The backup is out of reach.");
              }

              @Override
              public int feedsAtOnce() {
                return 1;
              }
            };
    Backup newest = Backup.open(new LocalFile(backup), OptionalLong.empty());
    assertThatThrownBy(
            () ->
                RestoreRun.restore(
                    client, newest, new RestoreRun.Wish(name, 3, 0, false), dying, Watcher.NONE))
        .hasMessageContaining("out of reach");
    return true;
  }

  /** Every string of the version by its code, with null for an erased one. */
  static Map<Long, @Nullable String> contentsOf(Snapshot version) {
    long[] codes = version.codes(0, version.count()).toArray();
    Strings values = version.decode(new Codes(codes));
    Map<Long, @Nullable String> all = new TreeMap<>();
    IntStream.range(0, codes.length).forEach(row -> all.put(codes[row], values.text(row)));
    Codes found = version.find(values);
    assertThat(IntStream.range(0, codes.length))
        .allMatch(row -> values.isNull(row) || found.get(row) == codes[row]);
    return all;
  }

  static long loadMany(Permacode client, String name, String prefix, int count) {
    List<String> rows = IntStream.range(0, count).mapToObj(row -> prefix + "-" + row).toList();
    return client.dictionary(name).load(Strings.of(rows)).result().size();
  }

  static Import.Result importPair(Permacode client, String name, String value, long code) {
    try (Import pairs = client.dictionary(name).beginImport(Reading.DEFAULT)) {
      Import.Pairs stream = pairs.newStream(Origin.UNNAMED);
      stream.add(Strings.of(List.of(value)), new Codes(new long[] {code}));
      stream.end();
      pairs.check(true);
      return pairs.commit();
    }
  }

  /** If an old side doesn't answer, the operator says that it is stopped. */
  void erase(String value) {
    run(
        it -> {
          Snapshot latest = it.dictionary(IDS).latest();
          Codes codes = latest.find(Strings.of(List.of(value)));
          try {
            latest.erase(codes).awaitGone();
          } catch (PermacodeException e) {
            if (!String.valueOf(e.getMessage()).contains("--old-side-stopped")) {
              throw e;
            }
            it.noteOldSideStopped(IDS);
            latest.erase(codes).awaitGone();
          }
        });
  }

  DictionaryInfo.State stateOf(String name) {
    return call(Permacode::list).stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow()
        .state();
  }

  /** On the same witness. */
  void foundAnotherCluster() {
    restore(cluster.hosts().stream().map(_ -> Drive.Image.EMPTY).toList());
    run(it -> it.init(it.initUnlessKnown().orElseThrow()));
  }

  /** Another cluster on the same witness, with a held restore of the backup. */
  Scene.Client startAStandby() {
    Scene.Client standby = startAt("m", Collections.nCopies(4, Drive.Image.EMPTY));
    restoreInANewCluster(standby);
    return standby;
  }

  void restoreInANewCluster(Scene.Client ofEmptySeeds) {
    ofEmptySeeds.call(
        it -> {
          it.init(it.initUnlessKnown().orElseThrow());
          return true;
        });
    scene.world.runFor(A_WHILE);
    ofEmptySeeds.call(it -> restoreBackup(it, IDS));
  }

  boolean isOnAnyDisk(String value) {
    return cluster.hosts().stream()
        .flatMap(it -> it.drive().currentImage().files().values().stream())
        .anyMatch(file -> new String(file, StandardCharsets.ISO_8859_1).contains(value));
  }

  List<String> lists() {
    return cluster.witness.files().keySet().stream().filter(it -> it.endsWith(".erased")).toList();
  }

  /** The names of the clusters' records. */
  List<String> records() {
    return cluster.witness.files().keySet().stream().filter(it -> it.endsWith("-record")).toList();
  }

  WitnessRecord recordIn(String name) {
    return Frame.decode(WitnessRecord.class, cluster.witness.files().get(name), name);
  }

  /**
   * With every node stopped: leaves an entry in the record's place, as an earlier release would
   * have. Returns its name.
   */
  String turnIntoAnEntry(String record, UnaryOperator<WitnessEntry> change) {
    Map<String, byte[]> files = cluster.witness.files();
    String noId = record.substring(0, 17) + "0".repeat(16);
    String marker =
        files.keySet().stream()
            .filter(it -> it.startsWith(noId))
            .max(String::compareTo)
            .orElseThrow();
    String name = marker.replace(noId, noId.substring(0, 32) + "7");
    files.put(
        name,
        Frame.encode(
            WitnessEntry.class, change.apply(recordIn(record).entry()), FormatLevel.newest()));
    files.keySet().removeIf(it -> it.equals(record) || it.startsWith(noId));
    return name;
  }

  static boolean is(byte[] request, Class<?> kind) {
    return request[0] == Envelope.SERVICE && kind.isInstance(Envelope.decode(request).request());
  }
}

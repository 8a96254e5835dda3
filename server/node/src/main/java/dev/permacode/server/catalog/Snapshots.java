package dev.permacode.server.catalog;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.CatalogSnapshot;
import dev.permacode.records.Frame;
import dev.permacode.records.NotedLists;
import dev.permacode.records.SealedVersions;
import dev.permacode.records.StoredHead;
import dev.permacode.records.StoredKind;
import dev.permacode.records.StoredTopology;
import dev.permacode.records.UnfinishedRestore;
import dev.permacode.records.VersionRecord;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/** Saves the catalog and reads it back. Nothing is applied meanwhile, and readers need not wait. */
final class Snapshots {
  private final Catalog catalog;
  private final CatalogState state;

  Snapshots(Catalog catalog, CatalogState state) {
    this.catalog = catalog;
    this.state = state;
  }

  /** Moves older version records into the archive, and returns all of its files that are in use. */
  List<Long> seal() {
    List<Long> files = new ArrayList<>();
    boolean sealedAny = false;
    for (Layout layout : state.topology.layouts()) {
      while (sealNext(layout.spec().id())) {
        sealedAny = true;
      }
      files.addAll(catalog.read(layout.spec().id(), log -> log.sealed.ids()));
    }
    if (sealedAny) {
      renewSpool();
    }
    return files;
  }

  private boolean sealNext(long dictionary) {
    List<VersionRecord> due = catalog.read(dictionary, VersionLog::dueForSealing);
    if (due.isEmpty()) {
      return false;
    }
    VersionLog log = catalog.read(dictionary, it -> it);
    SealedVersions.File file = log.sealed.write(due, state.topology.level());
    synchronized (catalog) {
      log.noteSealed(file, due);
    }
    return true;
  }

  private void renewSpool() {
    synchronized (catalog) {
      try (Spool _ = state.spool) {
        state.spool = state.newSpool.get();
        state.logs.values().forEach(log -> log.moveTo(state.spool));
      } catch (PermacodeException unreadable) {
        state.damaged = true;
        throw unreadable;
      }
    }
  }

  void write(OutputStream stream) throws IOException {
    CatalogSnapshot saved;
    synchronized (catalog) {
      saved = saved();
    }
    int level = saved.topology().level();
    DataOutputStream out = new DataOutputStream(stream);
    writeFrame(out, Frame.encode(CatalogSnapshot.class, saved, level));
    for (int i = 0; i < saved.heads().length; i++) {
      long dictionary = saved.topology().layouts().get(i).spec().id();
      long sealed = catalog.read(dictionary, VersionLog::sealedCount);
      for (long version = sealed + 1; version <= saved.heads()[i]; version++) {
        long wanted = version;
        writeFrame(
            out,
            Frame.encode(
                VersionRecord.class, catalog.read(dictionary, log -> log.read(wanted)), level));
      }
    }
    out.flush();
  }

  private CatalogSnapshot saved() {
    long[] heads =
        state.topology.layouts().stream()
            .mapToLong(each -> catalog.head(each.spec().id()).version())
            .toArray();
    return new CatalogSnapshot(
        StoredTopology.of(state.topology),
        heads,
        state.lastAttempt,
        catalog.attempts(),
        catalog.workers(),
        "",
        state.logs.values().stream().flatMap(log -> log.state.closure().stream()).toList(),
        state.formerClusters,
        state.witness,
        state.topology.layouts().stream()
            .map(each -> state.log(each.spec().id()).savedRules())
            .toList(),
        state.lastResumeAt,
        state.logs.values().stream().flatMap(log -> log.state.hold().stream()).toList(),
        state.logs.entrySet().stream()
            .flatMap(
                it ->
                    it
                        .getValue()
                        .state
                        .restoreTarget()
                        .map(
                            target ->
                                new UnfinishedRestore(
                                    it.getKey(),
                                    StoredHead.of(target),
                                    it.getValue().state.lastWhole().map(StoredHead::of)))
                        .stream())
            .toList(),
        List.copyOf(state.backups.values()),
        state.logs.values().stream().flatMap(log -> log.sealed.saved().stream()).toList(),
        List.copyOf(state.witnessed.values()),
        state.notedLists.entrySet().stream()
            .filter(it -> !it.getValue().isEmpty())
            .map(
                it ->
                    new NotedLists(
                        it.getKey(), it.getValue().stream().mapToLong(id -> id).toArray()))
            .toList(),
        state.logs.values().stream().flatMap(log -> log.sweep.stream()).toList(),
        List.copyOf(state.lastOfDropped.values()),
        state.withStandbys,
        state.leftBehind);
  }

  void restore(InputStream stream) throws IOException {
    DataInputStream in = new DataInputStream(stream);
    CatalogSnapshot saved = readFrame(in, CatalogSnapshot.class);
    FormatLevel.requireKnown("The catalog's snapshot", saved.topology().level());
    state.spool.close();
    state.spool = state.newSpool.get();
    state.damaged = false;
    state.topology = saved.topology().toTopology();
    state.lastAttempt = saved.lastAttempt();

    state.backups.clear();
    saved.backups().forEach(backup -> state.backups.put(backup.dictionary(), backup));

    state.witnessed.clear();
    saved.witnessed().forEach(it -> state.witnessed.put(it.dictionary(), it));

    state.lastOfDropped.clear();
    saved.lastOfDropped().forEach(it -> state.lastOfDropped.put(it.dictionary(), it));

    state.formerClusters = saved.formerClusters();
    state.witness = saved.witness();
    state.withStandbys = saved.withStandbys();
    state.leftBehind = saved.leftBehind();
    state.lastResumeAt = saved.lastResumeAt();
    state.workers.clear();
    state.workers.addAll(saved.workers());
    state.attempts.clear();
    saved.attempts().forEach(attempt -> state.attempts.put(attempt.id(), attempt));
    state.logs.clear();
    for (int i = 0; i < saved.heads().length; i++) {
      Layout layout = state.topology.layouts().get(i);
      StoredKind kind = saved.topology().layouts().get(i).spec().kind();
      VersionLog log = state.addLog(layout.spec(), kind.toRule());
      if (!saved.rules().isEmpty()) {
        log.rules.restore(saved.rules().get(i));
      }
      log.state = stateIn(saved, i, layout.spec().id());
      saved.sealed().stream()
          .filter(it -> it.dictionary() == layout.spec().id())
          .forEach(log::restore);
      while (log.head().version() < saved.heads()[i]) {
        log.append(readFrame(in, VersionRecord.class));
      }
    }
    saved.sweeps().forEach(it -> state.log(it.dictionary()).sweep = Optional.of(it));
    state.notedLists.clear();
    saved
        .notedLists()
        .forEach(
            it ->
                state.notedLists.put(
                    it.origin(), new TreeSet<>(Arrays.stream(it.lists()).boxed().toList())));
    if (!saved.halted().isEmpty()) {
      state.stopAll(saved.halted(), false);
    }
  }

  private static DictionaryState stateIn(CatalogSnapshot saved, int index, long id) {
    return DictionaryState.of(
        saved.closures().stream().filter(it -> it.dictionary() == id).findAny(),
        saved.holds().stream().filter(it -> it.dictionary() == id).findAny(),
        saved.rules().isEmpty() ? Optional.empty() : saved.rules().get(index).restored(),
        saved.restores().stream().filter(it -> it.dictionary() == id).findAny());
  }

  private static void writeFrame(DataOutputStream out, byte[] frame) throws IOException {
    out.writeInt(frame.length);
    out.write(frame);
  }

  private static <T> T readFrame(DataInputStream in, Class<T> type) throws IOException {
    return Frame.decode(type, in.readNBytes(in.readInt()), "The catalog's snapshot");
  }
}

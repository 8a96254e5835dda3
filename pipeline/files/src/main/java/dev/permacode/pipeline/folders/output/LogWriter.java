package dev.permacode.pipeline.folders.output;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.pipeline.folders.manifest.LogEntry;
import dev.permacode.pipeline.folders.manifest.Manifest;
import dev.permacode.pipeline.folders.manifest.ManifestName;
import dev.permacode.pipeline.folders.manifest.OutputFolder;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Changes folders through their logs. An entry is created only if its number is free, by one who
 * has seen the one before it carried out. So whatever a writer found between {@link #settle} and a
 * successful {@link #append} was true, and no lock is needed.
 */
final class LogWriter {
  /** Requests to a store that are worth having under way together. */
  private static final int AT_ONCE = 8;

  /** A bulk flush may wait for other programs' writes too, so it is only for so many drafts. */
  private static final int MANY_DRAFTS = 500;

  /** Such a folder holds three until its flush, and most must be left for the files. */
  private static final int DESCRIPTORS_FOR_EACH_FOLDER = 32;

  /** A step for one item. */
  @FunctionalInterface
  interface Step<T> {
    void run(T item) throws IOException;
  }

  /** Finds something out about a folder whose last entry has been carried out. */
  @FunctionalInterface
  interface Look<R> {
    R at(OutputFolder.Head head) throws IOException;
  }

  /** Tells this writer's entries, notes and drafts from all others. */
  final String run;

  private final Scheduler scheduler;
  private final boolean flushes;
  private final boolean mayDeleteData;
  private final boolean isSoleWriter;
  private final AtomicInteger draftsNamed = new AtomicInteger();
  private final AtomicInteger entries = new AtomicInteger();

  /** Its drafts that no entry may name, which are therefore its own to discard. */
  private final Set<Location> looseDrafts = ConcurrentHashMap.newKeySet();

  /** The folders whose drafts are about to be flushed together. */
  private final Map<OutputFolder, Location.ManyDrafts> together = new ConcurrentHashMap<>();

  LogWriter(Scheduler scheduler, boolean flushes, String command, boolean isSoleWriter) {
    this.isSoleWriter = isSoleWriter;
    this.scheduler = scheduler;
    this.flushes = flushes;
    mayDeleteData = !command.equals(Forgetting.COMMAND) && !command.equals(Adoption.COMMAND);
    run = HexFormat.of().toHexDigits(scheduler.randomLong());
  }

  /**
   * Finishes what the last entry's writer may have left undone. What can't be, as its drafts have
   * gone, is lost in the state that is returned, and so in the next entry's.
   */
  OutputFolder.Head settle(OutputFolder folder) throws IOException {
    OutputFolder.Head head = folder.head();
    SortedMap<String, String> manifests = head.entry().manifests();
    // Publishing uses a draft up, and this one is published last.
    if (!manifests.isEmpty() && folder.draft(manifests.lastEntry().getValue()).status() != null) {
      carryOut(folder, head);
    } else if (manifests.isEmpty()) {
      forEach(head.entry().retire(), folder::retire);
    }
    Map<String, LogEntry.Lost> lost = new TreeMap<>(head.state().lostManifests());
    for (String name : Published.lacking(folder, head.entry(), manifests.keySet())) {
      lost.put(name, new LogEntry.Lost(head.entry().run(), head.entry().files().keySet()));
    }
    LogEntry.State state = head.state().withLost(lost);
    if (lost.isEmpty()) {
      // No run can make these again, so they go only once their successors are there.
      forEach(
          head.entry().delete().stream().filter(ManifestName::isEarlier).toList(),
          name -> folder.location().resolve(name).delete());
    } else {
      // Only an entry that was on its way while the folder was deleted undoes what forget did.
      LogEntry.State before = folder.stateBefore(head.number());
      if (before.floor() > state.floor()
          || (before.isClosed() && !state.isClosed() && !manifests.isEmpty())) {
        var _ =
            folder.createEntryAfter(
                head.number(), LogEntry.setting(run, before), Audience.EVERYONE);
        return settle(folder);
      }
    }
    return new OutputFolder.Head(head.number(), LogEntry.setting(head.entry().run(), state));
  }

  /** What fails while another writer is changing the folder is looked at again. */
  <R> R look(OutputFolder folder, Look<R> look) throws IOException {
    while (true) {
      OutputFolder.Head head = settle(folder);
      try {
        return look.at(head);
      } catch (IOException | PermacodeException e) {
        if (folder.isAt(head)) {
          throw e;
        }
      }
    }
  }

  /** Refuses a folder in which two writers could both create one entry. It must have been made. */
  void checkIsFenced(OutputFolder folder) throws IOException {
    if (!isSoleWriter && !folder.isSafeToShare()) {
      throw Refusal.ofRevision(
          folder
              + " is in a store that can't keep two writers apart, such as a mounted bucket, or a"
              + " gateway that lets several writes with If-None-Match succeed at once. Give the"
              + " bucket's own s3:// path, or if nothing else writes there, add --sole-writer.");
    }
  }

  /** Appends the entry that the look gives, and looks again if another writer came first. */
  void change(OutputFolder folder, Audience audience, Look<LogEntry> look) throws IOException {
    record Attempt(OutputFolder.Head after, LogEntry entry) {}
    folder.make(audience);
    checkIsFenced(folder);
    Attempt attempt;
    do {
      attempt = look(folder, head -> new Attempt(head, look.at(head)));
    } while (!append(folder, attempt.after, attempt.entry, audience));
  }

  /** Before so many drafts are written in each folder. {@link #flushDrafts} must follow them. */
  void expectDrafts(Map<OutputFolder, Integer> counts) throws IOException {
    closeFolders();
    for (var count : counts.entrySet()) {
      boolean pays = count.getValue() >= MANY_DRAFTS && mayOpenAnotherFolder();
      Location.ManyDrafts many = pays ? count.getKey().openForManyDrafts(flushes) : null;
      if (many != null) {
        together.put(count.getKey(), many);
      }
    }
  }

  private boolean mayOpenAnotherFolder() {
    return together.isEmpty()
        || (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            && together.size() < unix.getMaxFileDescriptorCount() / DESCRIPTORS_FOR_EACH_FOLDER);
  }

  Location.@Nullable ManyDrafts manyDraftsIn(OutputFolder folder) {
    return together.get(folder);
  }

  boolean flushes() {
    return flushes;
  }

  void flushDrafts() throws IOException {
    for (Location.ManyDrafts folder : together.values()) {
      folder.flush();
    }
    closeFolders();
  }

  private void closeFolders() throws IOException {
    for (Location.ManyDrafts folder : together.values()) {
      folder.close();
    }
    together.clear();
  }

  /** Whichever process writes it, this one discards it unless an entry comes to name it. */
  Location nameDraft(OutputFolder folder) {
    Location draft = folder.draft(OutputFolder.draftName(run, draftsNamed.getAndIncrement()));
    looseDrafts.add(draft);
    return draft;
  }

  /** Returns the draft's name. */
  String draft(OutputFolder folder, String file, Audience audience, Location.Contents contents)
      throws IOException {
    Location draft = nameDraft(folder);
    // An empty manifest would stop every command in the folder, so one is always flushed.
    boolean durable = flushes || ManifestName.isManifest(file);
    folder.location().resolve(file).draft(draft, audience, durable, contents);
    return draft.name();
  }

  String draft(OutputFolder folder, ManifestName name, Manifest manifest, Audience audience)
      throws IOException {
    return draft(
        folder, name.toString(), audience, out -> out.write(manifest.text(name.besideJson())));
  }

  /**
   * Creates the entry after that one and carries it out, or else returns false. Only an entry with
   * a manifest may touch files.
   */
  boolean append(OutputFolder folder, OutputFolder.Head after, LogEntry entry, Audience audience)
      throws IOException {
    List<Location> drafts = entry.drafts().map(folder::draft).toList();
    if (flushes) {
      folder.flushDrafts();
    }
    // The next number is free too if the folder has been deleted and forgotten.
    if (!folder.isAt(after)) {
      return false;
    }
    // If the answer is lost, others may be publishing them.
    drafts.forEach(looseDrafts::remove);
    if (!folder.createEntryAfter(after.number(), entry, audience)) {
      looseDrafts.addAll(drafts);
      return false;
    }
    entries.incrementAndGet();
    carryOut(folder, new OutputFolder.Head(after.number() + 1, entry));
    return true;
  }

  /** How many it has appended. */
  int entries() {
    return entries.get();
  }

  private void carryOut(OutputFolder folder, OutputFolder.Head head) throws IOException {
    LogEntry entry = head.entry();
    Location location = folder.location();
    if (!mayDeleteData) {
      checkDeletesNoData(folder, entry);
    }
    flush(folder, OutputFolder::flushLog);
    if (!entry.retire().isEmpty()) {
      forEach(entry.retire(), folder::retire);
      flush(folder, OutputFolder::flushRetired);
    }
    // On a disk these take turns at the folder's lock, and spin while they wait.
    int atOnce = location.requestsAtOnce();
    forEach(entry.discard(), atOnce, draft -> folder.draft(draft).discard());
    List<String> deleted =
        entry.delete().stream().filter(name -> !ManifestName.isEarlier(name)).toList();
    if (Bins.areFor(folder, entry)) {
      new Bins(folder, head, this).delete(deleted);
    } else {
      forEach(deleted, atOnce, name -> location.resolve(name).delete());
    }
    forEach(
        entry.files().entrySet(),
        atOnce,
        file -> location.resolve(file.getKey()).publish(folder.draft(file.getValue())));
    flush(location, Location::flush);
    boolean isWhole = Published.lacking(folder, entry, entry.files().keySet()).isEmpty();
    for (var manifest : entry.manifests().entrySet()) {
      if (isWhole) {
        location.resolve(manifest.getKey()).publish(folder.draft(manifest.getValue()));
      } else {
        folder.draft(manifest.getValue()).discard();
      }
    }
    flush(location, Location::flush);
  }

  private static void checkDeletesNoData(OutputFolder folder, LogEntry entry) throws IOException {
    Set<String> data = new TreeSet<>(entry.delete());
    data.removeIf(OutputFolder::isBookkeeping);
    data.removeAll(Published.absent(folder.location(), data));
    if (!data.isEmpty()) {
      throw Refusal.withNoGap(
          "A run has begun to replace %s in %s. Run it again, or delete them first."
              .formatted(FolderChange.describe(data), folder));
    }
  }

  void discardLooseDrafts() throws IOException {
    closeFolders();
    forEach(looseDrafts, Location::discard);
    looseDrafts.clear();
  }

  <T> void flush(T folder, Step<T> flush) throws IOException {
    if (flushes) {
      flush.run(folder);
    }
  }

  <T> void forEach(Collection<T> items, Step<T> step) throws IOException {
    forEach(items, AT_ONCE, step);
  }

  /** Starts the items in their order. */
  <T> void forEach(Collection<T> items, int atOnce, Step<T> step) throws IOException {
    List<T> list = List.copyOf(items);
    try {
      scheduler.parallel(
          list.size(),
          atOnce,
          index -> {
            try {
              step.run(list.get(index));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw Objects.requireNonNull(e.getCause());
    }
  }
}

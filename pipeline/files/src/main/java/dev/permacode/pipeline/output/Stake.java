package dev.permacode.pipeline.output;

import dev.permacode.pipeline.input.FileNames;
import dev.permacode.pipeline.manifest.Account;
import dev.permacode.pipeline.manifest.Claim;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Ledger;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/** A run's own claim in a folder, and what the run may do to the ledger while it holds that. */
final class Stake {
  private final Location folder;
  private final Audience audience;
  private Claim claim;

  Stake(Location folder, Audience audience, Claim claim) {
    this.folder = folder;
    this.audience = audience;
    this.claim = claim;
  }

  Claim claim() {
    return claim;
  }

  /**
   * It is always flushed, as manifests are: an empty one would stop every command in the folder.
   */
  void put(Claim current) throws IOException {
    claim = current;
    file()
        .draft(Claim.newDraftTag(), audience, true, out -> out.write(current.text()))
        .publish(true);
  }

  /** False once a run that took this one's place has finished. */
  boolean isHeld() throws IOException {
    return file().status() != null;
  }

  void withdraw() throws IOException {
    file().delete();
  }

  /**
   * For a run that has failed and changed nothing. A folder with nothing in it would pass for a day
   * with no rows, so there it leaves word of that.
   */
  void giveUp(Claim word) throws IOException {
    if (isEmptyOf(Claim::failed)) {
      // Word comes first, so that of two runs that give up together one leaves it.
      put(word);
      if (isEmptyOf(other -> !other.names().isEmpty())) {
        return;
      }
    }
    withdraw();
  }

  /**
   * The same for a job that is still to come, whatever else the folder holds, unless it has been
   * here.
   *
   * @param needed whether it is missed even if the folder has all the files that it listed
   */
  void fail(Claim word, boolean needed) throws IOException {
    put(word);
    if (word.hasGivenId() ? isAccountedFor() : Errand.isAccountedFor(folder, word, needed)) {
      withdraw();
    }
  }

  private boolean isAccountedFor() throws IOException {
    Job job = claim.job();
    Ledger ledger = new Ledger(folder, (head, _) -> head.job().isNamedLike(job));
    for (Account other : ledger.readOrFail(true).accounts()) {
      boolean tells =
          switch (other) {
            case Claim run ->
                run.job().isSamePartAs(job) && (!run.names().isEmpty() || run.speaksFor(claim));
            case Manifest manifest ->
                manifest.withdrawal() != null
                    ? !claim.mayUndo(manifest.withdrawal())
                    : manifest.job().isSamePartAs(job) || manifest.job().parts() != job.parts();
          };
      if (tells) {
        return true;
      }
    }
    return false;
  }

  /** Whether the folder has only other programs' files, as a working folder does. */
  boolean isAmongStrangers() throws IOException {
    Map<String, Location.Status> entries = folder.list("");
    return entries.keySet().stream().noneMatch(Manifest::isManifest)
        && new Ledger(folder)
            .claims().stream()
                .allMatch(other -> other.names().isEmpty() || other.run().equals(claim.run()))
        && entries.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getValue().kind() == Location.Kind.FILE
                        && FileNames.isPlain(entry.getKey()));
  }

  /** Of such claims, and of all output. A tombstone is none. */
  private boolean isEmptyOf(Predicate<Claim> claims) throws IOException {
    return new Ledger(folder).claims().stream().noneMatch(claims) && isBare(folder);
  }

  private static boolean isBare(Location folder) throws IOException {
    for (var entry : folder.list("").entrySet()) {
      String name = entry.getKey();
      boolean counts =
          entry.getValue().kind() == Location.Kind.FOLDER
              ? !name.equals("lost+found") && !isBare(folder.resolve(name))
              : !Ledger.isBookkeeping(name);
      if (counts) {
        return false;
      }
    }
    Ledger finished = new Ledger(folder, (_, whole) -> !whole.get().isTombstone());
    return finished.readOrFail(true).manifests().isEmpty();
  }

  /**
   * Takes files out of other jobs' manifests. A job that is left with none, and with no tombstone,
   * goes altogether.
   *
   * @param left what is to stay of each, by its file's name
   * @param all the manifests of those jobs as they are, with all of their parts
   * @throws NoSuchFileException if the claim is no longer held
   */
  void amend(Map<String, Manifest> left, Map<String, Manifest> all) throws IOException {
    List<String> staying =
        all.entrySet().stream()
            .map(entry -> left.getOrDefault(entry.getKey(), entry.getValue()))
            .filter(manifest -> !manifest.files().isEmpty() || manifest.withdrawal() != null)
            .map(manifest -> manifest.job().wholeKey())
            .toList();
    Collection<String> emptied = left.values().stream().map(each -> each.job().wholeKey()).toList();
    for (var entry : all.entrySet()) {
      String job = entry.getValue().job().wholeKey();
      if (emptied.contains(job) && !staying.contains(job) && !left.containsKey(entry.getKey())) {
        remove(entry.getKey(), entry.getValue());
      }
    }
    for (var entry : left.entrySet()) {
      if (staying.contains(entry.getValue().job().wholeKey())) {
        rewrite(entry.getKey(), entry.getValue());
      } else {
        remove(entry.getKey(), entry.getValue());
      }
    }
  }

  void remove(String name, Manifest manifest) throws IOException {
    folder.resolve(manifest.job().invalidRowsName()).delete();
    folder.resolve(name).delete();
  }

  private void rewrite(String name, Manifest manifest) throws IOException {
    if (manifest.files().isEmpty()) {
      folder.resolve(manifest.job().invalidRowsName()).delete();
    }
    write(name, manifest, folder.resolve(name).audience(), true);
  }

  /**
   * Adds a tombstone, unless another run has. It may lie beside JSON, for all that is known.
   *
   * @throws NoSuchFileException if the claim is no longer held
   */
  void bury(Manifest tombstone, Audience readers) throws IOException {
    try {
      write(tombstone.fileName(true), tombstone, readers, false);
    } catch (FileAlreadyExistsException buried) {
      file().discardDraft(claim.draftTagOf(Claim.Draft.AMENDMENT));
    }
  }

  private void write(String name, Manifest manifest, Audience readers, boolean mayReplace)
      throws IOException {
    Location file = folder.resolve(name);
    byte[] text = manifest.text(Manifest.isBesideJson(name));
    Location.Draft draft =
        file.draft(claim.draftTagOf(Claim.Draft.AMENDMENT), readers, true, out -> out.write(text));
    if (!isHeld()) {
      throw new NoSuchFileException(file().toString());
    }
    draft.publish(mayReplace);
  }

  /** A step of cleaning up. */
  @FunctionalInterface
  interface Step {
    void run() throws IOException;
  }

  /** On a thread of its own, as an interrupt closes whatever file this one is writing. */
  static void despiteInterrupts(Step step) throws IOException {
    Runnable unchecked =
        () -> {
          try {
            step.run();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    try {
      CompletableFuture.runAsync(unchecked, Thread.ofPlatform().name("clean-up").daemon()::start)
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw Objects.requireNonNull(failure.getCause());
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }

  private Location file() {
    return folder.resolve(claim.fileName());
  }
}

package dev.permacode.faults.clients;

import dev.permacode.backup.BackupRun;
import dev.permacode.backup.Watcher;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.store.LocalFile;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Loads one name after another, backs it up and erases it, and then looks for its bytes. */
final class Eraser {
  private final Library library;
  private final Recorder recorder;
  private final SplittableRandom random;
  private final Subject subject;
  private final List<Path> nodes;
  private final Path backup;
  private final Queue<Runnable> stages = new ArrayDeque<>();
  private final List<String> erased = new CopyOnWriteArrayList<>();

  Eraser(
      Library library, Recorder recorder, List<Path> nodes, Path files, SplittableRandom random) {
    this.library = library;
    this.recorder = recorder;
    this.random = random;
    this.nodes = nodes;
    String name = "people-" + Long.toHexString(random.nextLong());
    this.subject = new Subject(name, 1, new Traffic(name, false));
    this.backup = files.resolve(name);
    stages.add(this::create);
  }

  void step() {
    if (stages.isEmpty()) {
      planNextName();
    }
    if (recorder.attemptStep(subject, "eraser", stages.element())) {
      stages.remove();
    }
  }

  private void create() {
    try {
      library.permacode.create(subject.name, DictionaryOptions.defaults().withShards(3));
    } catch (PermacodeException anEarlierTryHas) {
      anEarlierTryHas.rethrowUnless(PermacodeException.Kind.EXISTS);
    }
  }

  /** Alone in its load it is stored as it is, and the catalog notes what precedes its number. */
  private void planNextName() {
    String name =
        "Ms_"
            + random
                .ints(20, 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    Strings value = Strings.of(List.of(name + 7));
    stages.addAll(
        List.of(
            () -> library.open(subject).load(value),
            this::backUp,
            () ->
                recorder.expect(
                    "the search finds a value that is not erased",
                    !Remains.of(List.of(name), List.of(backup)).isEmpty(),
                    name),
            () -> erase(value),
            this::backUp,
            () -> {
              erased.add(name);
              List<String> left = Remains.of(erased, List.of(backup));
              recorder.expect("the next backup has no erased bytes", left.isEmpty(), left);
            }));
  }

  private void backUp() {
    BackupRun.backUp(library.permacode, subject.name, new LocalFile(backup), Watcher.NONE);
  }

  private void erase(Strings value) {
    Snapshot latest = library.open(subject).latest();
    latest.erase(latest.encode(value)).awaitGone();
  }

  /** Once the faults have ended. Until then a node may be away, or have an old disk. */
  void awaitCleanDisks() {
    recorder.expectSoon("a name is erased", () -> erased.isEmpty() ? "None is." : "");
    List<String> soFar = List.copyOf(erased);
    recorder.expectSoon(
        "no node keeps erased bytes", () -> String.join("; ", Remains.of(soFar, nodes)));
  }
}

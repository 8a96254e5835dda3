package dev.permacode.faults.clients;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.lifetime.Lifetime;
import dev.permacode.store.LocalFile;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;

/** Takes one dictionary after another through a {@link Lifetime}, which judges its own answers. */
final class Housekeeper {
  private final Subject subject = new Subject("life", 1, new Traffic("life", false));
  private final Library library;
  private final Recorder recorder;
  private final Path folder;
  private final SplittableRandom random;
  private final List<Lifetime> over = new CopyOnWriteArrayList<>();
  private volatile Lifetime current;
  private volatile boolean beginsMore = true;

  Housekeeper(Library library, Recorder recorder, Path folder, SplittableRandom random) {
    this.library = library;
    this.recorder = recorder;
    this.folder = folder;
    this.random = random;
    this.current = newLifetime();
  }

  private Lifetime newLifetime() {
    String name = "life-" + Long.toHexString(random.nextLong());
    return new Lifetime(
        name,
        DictionaryOptions.defaults().withShards(3),
        new LocalFile(folder.resolve(name)),
        recorder::expect);
  }

  private synchronized boolean isFinished() {
    return current.isOver();
  }

  synchronized void step() {
    if (!current.isOver()) {
      attempt(() -> current.advance(library.permacode));
    } else if (beginsMore) {
      over.add(current);
      current = newLifetime();
    }
  }

  /** Each run makes a few calls through one kept dictionary. */
  Runnable newUser(Library client, SplittableRandom own) {
    return () -> {
      Lifetime.User user = current.new User(client.permacode, own.nextLong());
      for (int calls = 0; calls < 20 && attempt(user::step); calls++) {
        Waits.sleep(own.nextInt(200));
      }
    };
  }

  /** The last one is finished too, since only its operator can end a restore. */
  void awaitEveryRestore() {
    beginsMore = false;
    recorder.expectSoon(
        "a dictionary is dropped and restored", () -> isFinished() ? "" : "One is not.");
    for (Lifetime each : over) {
      recorder.expectSoon(
          "a restored dictionary can be read",
          () -> attempt(() -> each.readBack(library.permacode)) ? "" : "One can't.");
    }
  }

  private boolean attempt(Runnable step) {
    return recorder.attemptStep(subject, "housekeeper", step);
  }
}

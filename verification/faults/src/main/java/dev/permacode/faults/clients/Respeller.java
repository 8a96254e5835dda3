package dev.permacode.faults.clients;

import dev.permacode.client.DictionaryOptions;
import dev.permacode.faults.check.Event;
import java.util.Collection;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Writers race into a new dictionary with the same ids in rival spellings, while it gets a kind.
 */
record Respeller(
    Library library,
    List<Loader> loaders,
    Recorder recorder,
    Collection<Subject> made,
    SplittableRandom random) {
  private static final int WRITERS = 4;
  private static final int STEPS = 5;

  void step() {
    String name = "ids-" + Long.toHexString(random.nextLong());
    Subject subject = new Subject(name, 1, new Traffic(name, true));
    DictionaryOptions options = DictionaryOptions.defaults().withShards(3);
    if (recorder
        .attempt(subject, "library", () -> library.permacode.create(name, options))
        .isEmpty()) {
      return;
    }
    recorder.add(new Event.Created(name, subject.firstCode, true));
    made.add(subject);
    try (ClientThreads threads = new ClientThreads(recorder)) {
      for (int i = 0; i < WRITERS; i++) {
        Writer writer = new Writer(loaders, 1, 120, recorder, random.split());
        threads.start(
            () -> {
              for (int step = 0; step < STEPS; step++) {
                writer.step(subject);
              }
            });
      }
      Waits.sleep(random.nextInt(random.nextBoolean() ? 30 : 400));
      library.alterToUuids(subject);
    }
  }
}

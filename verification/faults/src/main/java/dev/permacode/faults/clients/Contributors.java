package dev.permacode.faults.clients;

import dev.permacode.client.Contribution;
import dev.permacode.client.Crew;
import dev.permacode.client.Load;
import dev.permacode.client.Receipt;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.client.Ticket;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Strings;
import dev.permacode.faults.check.Event.Input;
import dev.permacode.faults.check.Event.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The contributions to one run, each through any client, and as unreliable as Spark's tasks: they
 * are lost and made again, and some that deliver are never listed.
 */
final class Contributors implements Crew, AutoCloseable {
  private record Work(List<@Nullable String> rows, Contribution contribution, RowStream stream) {}

  private final List<Library> libraries;
  private final Subject subject;
  private final RandomGenerator random;
  private final List<Work> works = new ArrayList<>();
  private final List<Receipt> receipts = new ArrayList<>();

  private Contributors(List<Library> libraries, Subject subject, RandomGenerator random) {
    this.libraries = libraries;
    this.subject = subject;
    this.random = random;
  }

  /** The first of the libraries is the writer. */
  static Loader loader(List<Library> libraries, long seed) {
    AtomicLong runs = new AtomicLong(seed << 32);
    return (subject, input) -> {
      RandomGenerator random = new SplittableRandom(runs.incrementAndGet());
      try (Contributors crew = new Contributors(libraries, subject, random)) {
        return libraries.getFirst().load(subject, input, "crew", load -> crew.commit(load, input));
      }
    };
  }

  private Answer commit(Load load, Input input) {
    List<@Nullable String> rows = input.values();
    int shares = random.nextInt(load.ticket().isCommitted() ? 0 : 1, 5);
    for (int share = 0; share < shares; share++) {
      int from = rows.size() * share / shares;
      works.add(gather(rows.subList(from, rows.size() * (share + 1) / shares), load.ticket()));
      receipts.add(works.getLast().contribution().promise());
    }
    Version version = Library.confirmed(subject, load.commit(this));
    try {
      return new Answer(version, works.isEmpty() ? lookUp(rows, version) : fetch(load));
    } catch (PermacodeException e) {
      throw e.kind() == Kind.MISSING
          ? e
          : new PermacodeException(Kind.OUTCOME_UNKNOWN, e.getMessage(), e);
    }
  }

  private Work gather(List<@Nullable String> rows, Ticket ticket) {
    Library library = libraries.get(random.nextInt(libraries.size()));
    Contribution contribution = library.open(subject).contribute(ticket, true);
    return new Work(rows, contribution, Library.fill(contribution.newStream(), rows));
  }

  private List<@Nullable Long> lookUp(List<@Nullable String> rows, Version version) {
    Snapshot snapshot = libraries.getFirst().open(subject).at(version.number());
    return Library.list(snapshot.encode(Strings.of(rows)));
  }

  private List<@Nullable Long> fetch(Load load) {
    List<@Nullable Long> codes = new ArrayList<>();
    for (Work work : works) {
      if (!work.contribution().fetchCodes(load.ticket())) {
        throw new IllegalStateException(load.id() + " was confirmed without its crew's strings");
      }
      codes.addAll(Library.codesOf(work.stream()));
    }
    return codes;
  }

  @Override
  public List<Receipt> receipts() {
    return List.copyOf(receipts);
  }

  @Override
  public void deliver(List<Receipt> astray, Ticket ticket) {
    if (random.nextInt(8) == 0) {
      List<@Nullable String> strange = new ArrayList<>(List.of("stray/" + random.nextLong()));
      try (Contribution stray = gather(strange, ticket).contribution()) {
        stray.deliver(ticket);
      }
    }
    for (int i = 0; i < works.size(); i++) {
      if (astray.contains(receipts.get(i))) {
        if (random.nextInt(12) == 0) {
          works.get(i).contribution().close();
          works.set(i, gather(works.get(i).rows(), ticket));
        }
        receipts.set(i, works.get(i).contribution().deliver(ticket));
      }
    }
  }

  @Override
  public void close() {
    works.forEach(work -> work.contribution().close());
  }
}

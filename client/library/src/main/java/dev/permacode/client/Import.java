package dev.permacode.client;

import dev.permacode.client.imports.ByValue;
import dev.permacode.client.imports.Faults;
import dev.permacode.client.imports.HandOver;
import dev.permacode.client.imports.Sorted;
import dev.permacode.client.imports.Workspace;
import dev.permacode.client.read.Lookups;
import dev.permacode.client.routing.Router;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.client.values.Intake;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ImportPlan;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Strikes;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.RowTally;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.Ruling;
import dev.permacode.core.values.Spellings;
import dev.permacode.core.wire.Codec;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings in values with the codes that another system gave them: fill streams, {@link #check}, then
 * {@link #commit}. It takes all of them or none, in bounded memory, and may be run again. Pairs
 * that the dictionary has are only checked. It needs an admin.
 */
public final class Import implements AutoCloseable {
  /**
   * A finished import. With nothing {@code added}, the version is the one that it was checked
   * against.
   *
   * @param known how many distinct pairs the dictionary had already
   */
  public record Result(long version, long rows, long known, long added, long retired, long size) {}

  private final ShardMap shardMap;
  private final Lookups lookups;
  private final Reply.Versions base;
  private final Reading reading;
  private final Snapshot snapshot;
  private final Intake intake;
  private final Workspace workspace;
  private final Faults faults = new Faults();
  private final ByValue byValue;
  private final AtomicInteger openStreams = new AtomicInteger();
  private final Queue<RowTally> takenOver = new ConcurrentLinkedQueue<>();
  private volatile boolean sealed;
  private volatile @Nullable Sorted sorted;

  Import(ShardMap shardMap, Lookups lookups, Reply.Versions base, Reading reading) {
    this.shardMap = shardMap;
    this.lookups = lookups;
    this.base = base;
    this.reading = reading;
    this.snapshot = new Snapshot(shardMap, lookups, base.lineage(), base.values(), reading);
    this.intake = snapshot.newIntake(true);
    this.workspace = new Workspace(shardMap);
    this.byValue = new ByValue(workspace, lookups, base.lineage(), faults);
  }

  /** The rule for values that it applies, with its own reading. */
  public Rule rule() {
    return snapshot.rule();
  }

  /** Pairs in any order, with any repeats. Each is for one thread at a time; fill many at once. */
  public final class Pairs {
    private final Origin origin;
    private final Intake.Source source;
    private final ByValue.Feed feed = byValue.new Feed();
    private long rows;
    private boolean ended;

    private Pairs(Origin origin) {
      this.origin = origin;
      this.source = intake.open(origin);
    }

    /** A row with neither a value nor a code is passed over. A code beside a null is a gap. */
    public void add(Strings cells, Codes codes) {
      if (ended || cells.count() != codes.count()) {
        throw new IllegalStateException("A stream takes as many codes as values, until it ends.");
      }
      Strings values = source.read(cells);
      for (int row = 0; row < values.count(); row++) {
        long code = codes.array()[row];
        if (code < 0 || code >= Lineage.CODE_LIMIT) {
          refuse(Faults.Kind.OUT_OF_RANGE, rows + row);
        } else if (code == Codes.NONE) {
          if (!values.isNull(row)) {
            refuse(Faults.Kind.NO_CODE, rows + row);
          }
        } else if (!values.isNull(row)) {
          feed.add(values, row, code);
        } else if (cells.isNull(row)) {
          feed.addSpent(code);
        } else {
          refuse(Faults.Kind.NO_VALUE, rows + row);
        }
      }
      rows += cells.count();
    }

    private void refuse(Faults.Kind kind, long row) {
      faults.add(kind, row, () -> origin.place(row));
    }

    public long rows() {
      return rows;
    }

    /** Says that there are no more. */
    public void end() {
      if (!ended) {
        ended = true;
        feed.end();
        source.end();
        openStreams.decrementAndGet();
      }
    }
  }

  public Pairs newStream(Origin origin) {
    if (sealed) {
      throw new IllegalStateException("The import has been checked.");
    }
    openStreams.incrementAndGet();
    return new Pairs(origin);
  }

  /**
   * In place of {@link #check}: gives all that was read as blocks, for {@link #takeOver} in another
   * process's import of this dictionary. Fails with {@code INVALID} if a row is wrong by itself.
   */
  public void handOver(Consumer<byte[]> blocks) {
    seal();
    byValue.handOver(
        base.values().rule().id(),
        tally(),
        part -> blocks.accept(Codec.encode(HandOver.class, part)));
  }

  /**
   * Before the check, it must be given each block of a hand-over once, in any order and from any
   * threads.
   */
  public void takeOver(byte[] block) {
    HandOver part = Codec.decode(HandOver.class, block);
    if (part.rule() != base.values().rule().id()) {
      throw PermacodeException.invalid(
          "The dictionary's rule for values was altered while the pairs were being read.");
    }
    byValue.takeOver(part);
    part.tally().ifPresent(takenOver::add);
  }

  /** How many have been read, here or elsewhere, once every stream has ended. */
  public long rows() {
    return tally().rows();
  }

  private RowTally tally() {
    return RowTally.sum(Stream.concat(Stream.of(intake.tally()), takenOver.stream()).toList());
  }

  private void seal() {
    if (sealed || openStreams.get() > 0) {
      throw new IllegalStateException("An import is checked once, when every stream has ended.");
    }
    sealed = true;
    faults.refuseIfAny();
  }

  /**
   * Checks the pairs against each other and the dictionary, and returns how many are new. Fails
   * with {@code INVALID}, and examples, if any is wrong. It changes nothing.
   *
   * @param allowGaps whether codes that no value has are to be retired, and not refused
   */
  public long check(boolean allowGaps) {
    seal();
    Sorted pairs = byValue.sort(allowGaps);
    if (pairs.plan.count() > 0) {
      // The leader judges too, but only once loads are held.
      Spellings held =
          (intake.needsSpellings()
                  ? snapshot.surveyor.survey()
                  : Optional.<CatalogRequest.Survey>empty())
              .map(survey -> base.values().withSurvey(survey.spellings(), snapshot.count()))
              .orElse(base.values())
              .spellingsToJudge();
      Optional<String> refusal =
          new Ruling(shardMap.spec.name(), base.values().rule(), held, tally(), pairs.plan.count())
              .onLoad();
      if (refusal.isPresent()) {
        throw PermacodeException.invalid(refusal.get());
      }
    }
    sorted = pairs;
    return pairs.plan.count();
  }

  /** How far {@link #check} has come. */
  public long rowsChecked() {
    return byValue.rowsSorted();
  }

  /** How many of the new pairs {@link #commit} has sent. */
  public long pairsSent() {
    Sorted pairs = sorted;
    return pairs == null ? 0 : pairs.sent();
  }

  /**
   * Adds the new pairs, if there are any, as one version. From when it starts to, the dictionary's
   * loads are held until {@link Permacode#resume(String)}, even if it fails. After {@code
   * OUTCOME_UNKNOWN}, import the same pairs again.
   */
  public Result commit() {
    Sorted pairs = sorted;
    if (pairs == null) {
      throw new IllegalStateException("An import must pass its check first.");
    }
    ImportPlan plan = pairs.plan;
    long version = plan.count() == 0 ? plan.parent().version() : commit(pairs);
    return new Result(
        version,
        tally().rows(),
        byValue.known(),
        plan.count(),
        plan.size() - plan.parent().size() - plan.count(),
        plan.size());
  }

  private long commit(Sorted pairs) {
    shardMap.context.ask(new CatalogRequest.PlanImport(shardMap.spec.id(), pairs.plan));
    LoadOptions options =
        new LoadOptions(pairs.plan.loadId(), 0, 1, false)
            .withReading(reading)
            .withMaxNew(pairs.plan.count());
    try (Load load = new Load(shardMap, lookups, options, Optional.empty())) {
      return load.commit(new Sender(pairs)).version();
    } catch (PermacodeException failure) {
      throw new PermacodeException(
          failure.kind(),
          "%s Loads may stay held until 'permacode resume %s'."
              .formatted(failure.getMessage(), shardMap.spec.name()),
          failure);
    }
  }

  /** The pairs go in as the only contribution to a load that has no rows of its own. */
  private final class Sender implements Crew {
    private final Sorted pairs;
    private final Router router = Router.forBulk(shardMap);
    private Receipt receipt;

    Sender(Sorted pairs) {
      this.pairs = pairs;
      this.receipt =
          Receipt.of(
              new Receipt.Facts(
                  pairs.run,
                  Receipt.NOT_DELIVERED,
                  0,
                  Strikes.NONE,
                  0,
                  base.values().rule().id(),
                  Optional.of(tally())));
    }

    @Override
    public List<Receipt> receipts() {
      return List.of(receipt);
    }

    @Override
    public void deliver(List<Receipt> astray, Ticket ticket) {
      if (ticket.state(shardMap.spec) instanceof LoadState.Open open) {
        Contribution.follow(shardMap, router, open);
        receipt =
            Contribution.settle(
                shardMap,
                router,
                open.attempt(),
                receipt,
                routing -> pairs.sendAstray(router, open.attempt(), routing));
      }
    }

    /** The load's id is a digest of them. */
    @Override
    public boolean checksItsOwnStrings() {
      return true;
    }
  }

  /** Frees its memory and temporary files. */
  @Override
  public void close() {
    workspace.close();
  }
}

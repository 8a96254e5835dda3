package dev.permacode.simulator.cluster;

import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Spool;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.Version;
import dev.permacode.records.Command;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.Facts;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A catalog that applies each command the instant it is logged, and so is never behind. */
public final class Truth implements Observer {
  private static final Command.Commit NOTHING =
      new Command.Commit(
          0, new Head(0, 0, 0), 0, new long[0], 0, new int[0], new int[0], new long[0], 0);

  public final JoinedCalls joined = new JoinedCalls();
  private final World world;
  private final Ledger ledger;
  private final List<Observer> observers;
  private final Catalog catalog;
  private final List<Ledger> ledgers = new ArrayList<>();
  private final Map<String, Ledger.Input> inputByWriter = new HashMap<>();
  private final Map<Long, Ledger.Input> inputByRun = new HashMap<>();

  /** Their rows are counted in their writer's input. */
  private final Set<Long> crewRuns = new HashSet<>();

  private boolean frozen;
  private boolean resumed;
  private final Map<Long, Layout> placedWhileFrozen = new HashMap<>();

  private final Set<SimProcess> askers = new HashSet<>();

  /** By dictionary, who may be told that its loads are held. While they are, that is all askers. */
  private final Map<String, Set<SimProcess>> refusable = new HashMap<>();

  Truth(World world, Ledger ledger, List<Observer> observers) {
    this.world = world;
    this.ledger = ledger;
    ledgers.add(ledger);
    this.observers = observers;
    SimProcess nobody = new SimProcess(world, "truth");
    catalog =
        new Catalog(
            () -> new Spool(nobody, new Drive(world).mount(nobody), new Budget(Long.MAX_VALUE)));
  }

  public Catalog catalog() {
    return catalog;
  }

  Ledger follow(Ledger another) {
    ledgers.add(another);
    return another;
  }

  /** Those whose dictionaries exist. */
  public List<Ledger> ledgers() {
    return ledgers.stream().filter(it -> catalog.layout(it.dictionary).isPresent()).toList();
  }

  /** Of the first dictionary. */
  public Layout layout() {
    return layout(ledger);
  }

  public Layout layout(Ledger of) {
    return catalog.layout(of.dictionary).orElseThrow();
  }

  public Head head() {
    return catalog.head(layout().spec().id());
  }

  /** The log has lost history. What was true until now stays true. */
  public void freeze() {
    frozen = true;
  }

  /** Until it reaches its witness, a catalog that has lost history goes on moving replicas. */
  public Optional<Layout> layoutSinceTheLoss(Ledger of) {
    return Optional.ofNullable(placedWhileFrozen.get(layout(of).spec().id()));
  }

  /** The catalog has gone back to this layout, and knows nothing of later moves. */
  public void goBackTo(Layout layout) {
    placedWhileFrozen.put(layout.spec().id(), layout);
  }

  public boolean isFrozen() {
    return frozen;
  }

  /** Whether the refusal names a dictionary that has been held since the process first asked. */
  public boolean explains(SimProcess refused, String refusal) {
    return refusable.entrySet().stream()
        .anyMatch(
            held ->
                held.getValue().contains(refused)
                    && refusal.contains("'" + held.getKey() + "' are held"));
  }

  public void give(Ledger.Input input) {
    inputByWriter.put(input.writer(), input);
  }

  public boolean isOfACommittedLoad(SimProcess writer) {
    Ledger.Input input = inputByWriter.get(writer.name());
    return input != null && ledger.find(input.loadId()).isPresent();
  }

  @Override
  public void request(SimProcess from, SimProcess to, Request<?> request) {
    askers.add(from);
    if (request instanceof NodeRequest.Offer offer) {
      joined.note(from, offer);
    } else if (request instanceof NodeRequest.Assign calls) {
      joined.note(from, to, calls);
    }
    // A voter that passes a report on is not its writer.
    if (request instanceof CatalogRequest.Report report && inputByWriter.containsKey(from.name())) {
      inputByRun.put(report.writer().run(), inputByWriter.get(from.name()));
      Arrays.stream(report.crew()).forEach(crewRuns::add);
    }
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (request instanceof CatalogRequest.Resume resume
        && !(reply instanceof Reply.Failure || reply instanceof Reply.Elsewhere)
        && held().noneMatch(resume.name()::equals)) {
      refusable.replace(resume.name(), askers, Set.copyOf(askers));
    }
  }

  private Stream<String> held() {
    return ledgers().stream()
        .filter(each -> catalog.state(layout(each).spec().id()).isHeld())
        .map(each -> each.dictionary);
  }

  private static Command decode(byte[] command) {
    return Frame.decode(Command.class, command, "A command");
  }

  void beforeLogged(byte[] bytes) {
    Command command = decode(bytes);
    if (command instanceof Command.Erase erase) {
      ledgers().stream()
          .filter(each -> layout(each).spec().id() == erase.dictionary())
          .forEach(each -> each.proposeToErase(erase.places().positions()));
    }
    observers.forEach(observer -> observer.proposed(command));
  }

  void listed(long origin, ErasureList list) {
    ledgers().stream()
        .filter(
            each ->
                catalog
                    .layout(each.dictionary)
                    .filter(it -> it.spec().origin() == origin)
                    .isPresent())
        .forEach(each -> each.noteListed(list.codes()));
  }

  void apply(byte[] bytes) {
    Command command = decode(bytes);
    world.log("catalog", () -> TraceText.describe(command));
    if (frozen) {
      resumed |= command instanceof Command.Resume;
      if (command instanceof Command.Place place) {
        placedWhileFrozen.put(place.layout().spec().id(), place.layout());
      }
      if (command instanceof Command.Commit && !resumed) {
        throw new Violation("OneCodeEach", "a catalog that lost history got as far as a commit");
      }
      return;
    }
    catalog.apply(bytes);
    if (command instanceof Command.HoldLoads) {
      held().forEach(dictionary -> refusable.put(dictionary, askers));
    }
    for (Ledger each : ledgers()) {
      if (command instanceof Command.Commit commit
          && catalog.head(layout(each).spec().id()).version() > each.latest()) {
        Ledger.Entry entry = enter(each, commit);
        world.log("catalog", () -> "COMMITTED " + TraceText.describe(entry.recorded()));
        observers.forEach(observer -> observer.committed(entry));
      } else if (command instanceof Command.Resume resume
          && resume.endsHold()
          && catalog.head(layout(each).spec().id()).version() > each.latest()) {
        enter(each, NOTHING);
      } else if (command instanceof Command.Erase erase
          && catalog.head(layout(each).spec().id()).version() > each.latest()) {
        enter(each, NOTHING);
        each.erase(erase.places().positions());
      }
    }
    observers.forEach(observer -> observer.logged(command));
  }

  private Ledger.Entry enter(Ledger into, Command.Commit commit) {
    Facts facts = new Facts(catalog);
    long dictionary = layout(into).spec().id();
    int[] shards = IntStream.range(0, layout(into).spec().shards()).toArray();
    long[] version = {catalog.head(dictionary).version()};
    into.changes.addAll(
        facts.history(new CatalogRequest.History(dictionary, version, shards)).changes());
    Version recorded = facts.latest(dictionary, false).versions().getFirst();
    return into.append(
        recorded,
        commit,
        Arrays.stream(commit.runs())
            .filter(run -> !crewRuns.contains(run))
            .mapToObj(run -> inputOf(run, recorded.loadId()))
            .toList());
  }

  /** A joiner also passes on other writers' offers, as a relay, so their own word comes first. */
  private Ledger.Input inputOf(long run, String loadId) {
    return Optional.ofNullable(inputByRun.get(run))
        .or(() -> joined.inputOf(run, loadId))
        .orElseThrow(
            () -> new Violation("WholeLoads", "a version has a run that no writer reported"));
  }
}

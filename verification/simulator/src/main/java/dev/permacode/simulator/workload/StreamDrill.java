package dev.permacode.simulator.workload;

import dev.permacode.client.Assigned;
import dev.permacode.client.Assigner;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Fraction;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Rule;
import dev.permacode.core.values.ValueKind;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Coverage;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Producers keep calling while their joiner pauses or dies, and an operator alters the rule, erases
 * values, and gives the name to another dictionary. Some calls have too many invalid ids. It is
 * played on a copy of the cluster, and judged by what clients see.
 */
public final class StreamDrill {
  private static final String NAME = "stream";
  private static final String RETIRED = "stream-old";
  private static final String CHECK = "JoinedCalls";
  private static final String JUNK = "junk";
  private static final Duration LIMIT = Duration.ofMinutes(2);

  /** Every producer has these few, and alters make one of them a null and back. */
  private static final int POPULAR = 4;

  private static final int MOST_ROWS = 6;

  /** A call, with the ids that no other call has, and its answer unless its outcome is unknown. */
  private record Made(List<String> rows, List<String> own, Optional<Assigned> answer) {}

  private final Cluster cluster;
  private final Chance chance;
  private final Coverage coverage;
  private final List<Made> made = new ArrayList<>();
  private final List<String> neverToLoad = new ArrayList<>();
  private int ids = POPULAR;
  private Address joiner = new Address("nowhere", 0);
  private boolean isOver;
  private String original = "";
  private boolean isRenameSent;
  private boolean hasLostItsName;
  private boolean hasSuccessor;

  /** The newest version of the original that anybody has been told of. */
  private long owed;

  private StreamDrill(Cluster of) {
    Map<Address, Drive.Image> disks = new LinkedHashMap<>();
    of.hosts().forEach(host -> disks.put(host.address(), host.drive().imageAfterPowerLoss()));
    this.cluster = of.coldCopy(of.world.apart("stream"), disks);
    this.chance = cluster.chance;
    this.coverage = of.coverage;
  }

  /** The cluster must be whole, and is left as it is. */
  public static void run(Workload workload) {
    new StreamDrill(workload.cluster).play();
  }

  private void play() {
    await(List.of(start("admin", (_, client) -> original = create(client))));
    List<SimProcess> clients = new ArrayList<>();
    for (int producers = chance.between(2, 4); producers > 0; producers--) {
      clients.add(start("producer", this::produce));
    }
    SimProcess operator = start("admin", this::operate);
    clients.add(operator);
    cluster.world.runFor(chance.millis(100, 1_000));
    failTheJoiner();
    await(List.of(operator));
    cluster.world.runFor(chance.millis(100, 600));
    isOver = true;
    await(clients);
    await(List.of(start("checker", (_, client) -> check(client))));
  }

  private String create(Permacode client) {
    Rule rule = Rule.DEFAULT.withKind(ValueKind.INTEGER);
    DictionaryOptions options =
        DictionaryOptions.defaults()
            .withShards(2)
            .withReplicas(cluster.settings.replicas())
            .withRule(rule);
    Dictionary created = client.create(NAME, options);
    int node = created.topology().layout(created.id()).joiners()[0];
    joiner = created.topology().member(node).address();
    return created.identity();
  }

  /** One that wakes up goes on with its load, beside its stand-in's. */
  private void failTheJoiner() {
    Host host = cluster.host(joiner.host()).orElseThrow();
    boolean dies = chance.oneIn(2);
    cluster.world.log("FAULT", () -> "the joiner " + host.name() + (dies ? " dies" : " pauses"));
    if (dies) {
      host.losePower();
    } else {
      host.process().pause();
    }
    cluster.world.runFor(chance.millis(200, 3_000));
    if (dies) {
      host.startIfDown();
    } else {
      host.process().resume();
    }
  }

  private void operate(SimProcess operator, Permacode client) {
    Dictionary dictionary = client.dictionary(NAME);
    for (int left = chance.between(1, 4); left > 0; left--) {
      operator.sleep(chance.millis(50, 700));
      if (chance.oneIn(4)) {
        Snapshot latest = dictionary.latest();
        latest.erase(latest.find(Strings.of(List.of(Integer.toString(1 + chance.below(ids))))));
      } else {
        List<String> nulls = chance.oneIn(2) ? List.of("1") : List.of();
        Fraction invalid = chance.oneIn(2) ? Fraction.NONE : Fraction.parse("25%");
        long maxNew = chance.oneIn(2) ? MOST_ROWS : Rule.NO_LIMIT;
        dictionary.alter(rule -> rule.withNulls(nulls).withMaxInvalid(invalid).withMaxNew(maxNew));
      }
      long version = dictionary.latest().version();
      owed = Math.max(owed, version);
    }
    if (chance.oneIn(3)) {
      isRenameSent = true;
      client.rename(NAME, RETIRED);
      hasLostItsName = true;
      create(client);
      hasSuccessor = true;
    }
  }

  /** A late producer may find the name vacant, but only between the rename and the next create. */
  private Dictionary open(SimProcess producer, Permacode client) {
    while (true) {
      boolean hadSuccessor = hasSuccessor;
      try {
        return client.dictionary(NAME);
      } catch (PermacodeException failure) {
        failure.rethrowUnless(Kind.NOT_FOUND);
        require(isRenameSent && !hadSuccessor, "a dictionary that had the name was not found");
        producer.sleep(chance.millis(1, 400));
      }
    }
  }

  private void produce(SimProcess producer, Permacode client) {
    boolean nullsJunk = chance.oneIn(3);
    Assigner assigner =
        open(producer, client)
            .newAssigner(
                Reading.DEFAULT,
                nullsJunk ? Assigner.OnInvalid.NULL : Assigner.OnInvalid.FOLLOW_RULE);
    producer.parallel(
        2,
        2,
        _ -> {
          while (!isOver) {
            call(assigner, nullsJunk);
            producer.sleep(chance.millis(1, 400));
          }
        });
  }

  private void call(Assigner assigner, boolean nullsJunk) {
    List<String> rows = new ArrayList<>();
    List<String> own = new ArrayList<>();
    boolean isKnown = chance.oneIn(3);
    boolean hasJunk = chance.oneIn(6);
    for (int left = chance.between(1, hasJunk ? 2 : MOST_ROWS); left > 0; left--) {
      if (isKnown || chance.oneIn(2)) {
        rows.add("0".repeat(chance.below(2)) + chance.between(1, POPULAR));
      } else {
        own.add(Integer.toString(++ids));
        rows.add(own.getLast());
      }
    }
    if (hasJunk) {
      rows.add(JUNK);
    }
    boolean mustBeRefused = hasJunk && !nullsJunk;
    if (mustBeRefused) {
      neverToLoad.addAll(own);
    }
    long owedAtStart = owed;
    boolean hadLostItsName = hasLostItsName;
    try {
      Assigned answer = assigner.getOrAssign(Strings.of(rows));
      require(!mustBeRefused, "a call was let in among the others' valid rows");
      require(answer.invalid() == (hasJunk ? 1 : 0), "a call was told of others' invalid rows");
      if (answer.mark().dictionary().equals(original)) {
        require(!hadLostItsName, "a call got the codes of a dictionary that had lost the name");
        require(answer.mark().version() >= owedAtStart, "a call was answered from an old version");
        owed = Math.max(owed, answer.mark().version());
      }
      made.add(new Made(rows, own, Optional.of(answer)));
    } catch (PermacodeException failure) {
      require(
          switch (failure.kind()) {
            case INVALID -> mustBeRefused;
            case NOT_FOUND, UNAVAILABLE, OUTCOME_UNKNOWN -> true;
            default -> false;
          },
          "a call of " + rows + " was told: " + failure.getMessage());
      coverage.reachIf(failure.kind() == Kind.INVALID, Case.JOINED_CALL_REFUSED_ALONE);
      if (failure.kind() == Kind.OUTCOME_UNKNOWN) {
        made.add(new Made(rows, own, Optional.empty()));
      } else {
        neverToLoad.addAll(own);
      }
    }
  }

  private void check(Permacode client) {
    client.list().stream()
        .filter(it -> it.name().startsWith(NAME))
        .forEach(it -> check(client.dictionary(it.name())));
  }

  private void check(Dictionary dictionary) {
    Snapshot latest = dictionary.latest();
    require(
        latest.find(Strings.of(neverToLoad)).gaps() == neverToLoad.size(),
        "a refused call's ids have codes");
    for (Made call : made) {
      Assigned answer = call.answer.orElse(null);
      if (answer == null) {
        int gaps = latest.find(Strings.of(call.own)).gaps();
        require(gaps == 0 || gaps == call.own.size(), "part of a failed call is committed");
      } else if (answer.mark().dictionary().equals(dictionary.identity())) {
        Codes pinned = dictionary.at(answer.mark()).find(Strings.of(call.rows));
        require(
            Arrays.equals(pinned.array(), answer.codes().array()),
            "the codes of " + call.rows + " are not those of " + answer.mark());
      }
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation(CHECK, otherwise);
    }
  }

  private SimProcess start(String role, BiConsumer<SimProcess, Permacode> work) {
    SimProcess process = cluster.newClient(role);
    process.execute(
        () -> {
          work.accept(
              process, cluster.connect(process, ClientOptions.defaults().withTimeout(LIMIT)));
          process.kill();
        });
    return process;
  }

  private void await(List<SimProcess> processes) {
    require(
        cluster.world.runUntil(
            () -> processes.stream().noneMatch(SimProcess::isAlive), LIMIT.multipliedBy(2)),
        "a client never ended");
  }
}

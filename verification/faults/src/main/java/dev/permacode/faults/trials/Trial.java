package dev.permacode.faults.trials;

import dev.permacode.client.ClientOptions;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.faults.clients.Audit;
import dev.permacode.faults.clients.ClientThreads;
import dev.permacode.faults.clients.Gateway;
import dev.permacode.faults.clients.Library;
import dev.permacode.faults.clients.Recorder;
import dev.permacode.faults.clients.Workload;
import dev.permacode.faults.cluster.Cluster;
import dev.permacode.faults.cluster.Daemon;
import dev.permacode.faults.cluster.Feature;
import dev.permacode.faults.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** One cluster's life: started, put under load and through a script of faults, and audited. */
public final class Trial {
  public static final String RECORD = "record.jsonl";

  /** The place in the network of clients that faults spare. */
  static final int PROBE = Cluster.CLIENT_PLACES - 1;

  private static final long LITTLE_MEMORY = 4 << 20;
  private static final int LEAST_FOR_A_GRID = 5;

  /** What is done to a cluster while its clients run. */
  interface Script {
    void play(Trial trial) throws IOException;
  }

  final Cluster cluster;
  final Recorder recorder;
  final Library probe;
  final Workload workload;
  final Audit audit;
  final ColdStarts coldStarts;
  final SplittableRandom random;
  private final Gateway gateway;

  private Trial(Cluster cluster, Gateway gateway, Recorder recorder, Path folder, long seed)
      throws IOException {
    this.gateway = gateway;
    this.cluster = cluster;
    this.recorder = recorder;
    this.probe = cluster.connect(PROBE, Duration.ofSeconds(15));
    this.workload =
        new Workload(
            recorder, probe, cluster.launcher(cluster.clientParty(0)), cluster.files(), seed);
    this.audit = workload.audit;
    this.random = new SplittableRandom(~seed);
    this.coldStarts = new ColdStarts(cluster, audit, recorder, folder);
    if (cluster.has(Feature.COLD_STARTS)) {
      audit.whenAllIsWell(coldStarts::withoutNext);
    }
  }

  /** Leaves the record and the nodes' logs in the folder. */
  public static void run(Plan plan, Path permacode, Path folder, long seed) throws IOException {
    try (Recorder recorder = new Recorder(Files.createDirectories(folder).resolve(RECORD));
        Cluster cluster =
            new Cluster(
                permacode, folder, plan.nodes(), plan.repairAfter(), plan.features(), recorder);
        Gateway gateway = cluster.callGateway()) {
      Trial trial = new Trial(cluster, gateway, recorder, folder, seed);
      try {
        trial.begin();
        trial.addClients();
        plan.script().play(trial);
        trial.checkFeatures();
      } catch (IOException | RuntimeException e) {
        recorder.expect("the trial runs to its end", false, ClientThreads.trace(e));
      }
      cluster.mend();
      trial.workload.finish();
    }
  }

  private void begin() throws IOException {
    cluster.mend();
    recorder.expectSoon("the cluster is founded", this::found);
    awaitStatus(
        "the cluster starts",
        status -> status.nodes().stream().filter(NodeStatus::up).count() == cluster.nodes.size());
    workload.createDictionaries();
    if (cluster.has(Feature.MANY_DICTIONARIES)) {
      workload.createMany();
    }
    audit.awaitProgress();
  }

  private void addClients() {
    if (cluster.has(Feature.TIMED)) {
      workload.startTimed(gateway);
    } else {
      startClients();
      addFeatures();
    }
  }

  private String found() {
    try {
      probe.permacode.init();
      return "";
    } catch (PermacodeException notYet) {
      return notYet.getMessage();
    }
  }

  void startClients() {
    workload.start(clients(ClientOptions.defaults()));
  }

  /** An impatient client meets refusals and unknown outcomes; a patient one rides faults out. */
  private List<Library> clients(ClientOptions options) {
    return List.of(
        cluster.connect(0, options.withTimeout(Duration.ofSeconds(6)), _ -> true),
        cluster.connect(1, options.withTimeout(Duration.ofSeconds(1)), _ -> true));
  }

  void addFeatures() {
    if (cluster.has(Feature.CREWS)) {
      workload.addCrews(clients(ClientOptions.defaults()));
    }
    if (cluster.has(Feature.LARGE_LOADS)) {
      workload.addLargeLoads(clients(ClientOptions.defaults().withMemoryBytes(LITTLE_MEMORY)));
    }
    if (cluster.has(Feature.GATEWAY)) {
      workload.addCallers(gateway, cluster.connect(0, Duration.ofSeconds(6)));
    }
    if (cluster.has(Feature.OUTPUTS)) {
      workload.addOutputs();
    }
    if (cluster.has(Feature.WORKERS)) {
      workload.addUsersOfWorkers();
    }
    if (cluster.has(Feature.SPELLINGS)) {
      workload.addSpellings(clients(ClientOptions.defaults()));
    }
    if (cluster.has(Feature.JOINED_LOADS)) {
      clients(ClientOptions.defaults()).forEach(workload::addAssigners);
    }
    if (cluster.has(Feature.LIFETIMES)) {
      workload.addLifetimes(clients(ClientOptions.defaults()), cluster.files());
    }
    if (cluster.has(Feature.IMPORTS)) {
      clients(ClientOptions.defaults()).forEach(workload::addImports);
    }
    if (cluster.has(Feature.ERASURES)) {
      List<Path> folders = cluster.nodes.stream().map(node -> node.folder).toList();
      clients(ClientOptions.defaults())
          .forEach(it -> workload.addErasures(it, folders, cluster.files()));
    }
  }

  /** So that a trial can't pass without reaching what it is for. */
  private void checkFeatures() throws IOException {
    cluster.mend();
    if (cluster.has(Feature.RELAYS)) {
      awaitRequest("writers speak through relays", NodeRequest.Forward.class);
    }
    if (cluster.has(Feature.RELAYS) && cluster.nodes.size() >= LEAST_FOR_A_GRID) {
      awaitRequest("writers send strings through relays", NodeRequest.Bundle.class);
    }
    if (cluster.has(Feature.LARGE_LOADS)) {
      awaitRequest("large loads join in turns", CatalogRequest.Queue.class);
    }
    if (cluster.has(Feature.GATEWAY)) {
      workload.awaitAnswer(gateway);
    }
    if (cluster.has(Feature.OUTPUTS)) {
      workload.awaitOutputRead();
    }
    workload.awaitImports();
    workload.awaitErasures();
    workload.awaitLifetimes();
    for (Daemon worker : cluster.workers) {
      recorder.expectSoon(
          "every worker gets work",
          () -> worker.hasLogged(": (Reading|Ran load) ") ? "" : worker + " has had none.");
    }
  }

  private void awaitRequest(String what, Class<?> request) {
    recorder.expectSoon(what, () -> cluster.wasAsked(request) ? "" : "None has.");
  }

  ClusterStatus status() {
    return probe.permacode.status();
  }

  void awaitStatus(String what, Predicate<ClusterStatus> wanted) {
    recorder.expectSoon(
        what,
        () -> {
          ClusterStatus status = status();
          return wanted.test(status) ? "" : status.toString();
        });
  }

  /** Any node, if there is no leader. */
  Node leader() {
    String address = status().leader();
    return cluster.nodes.stream()
        .filter(node -> node.address.toString().equals(address))
        .findFirst()
        .orElse(cluster.nodes.getFirst());
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

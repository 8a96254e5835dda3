package dev.permacode.simulator.cluster;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Disk;
import dev.permacode.core.protocol.Member;
import dev.permacode.server.NodeOptions;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import dev.permacode.simulator.world.ModelLog;
import dev.permacode.simulator.world.Network;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run's machines, and what is known of them from outside. */
public final class Cluster {
  public static final String DICTIONARY = "ids";
  public static final List<String> CLIENT_HOSTS = List.of("c0", "c1", "c2");

  public final World world;
  public final Chance chance;
  public final Settings settings;
  public final Network network;
  public final ModelLog log;
  public final Truth truth;
  public final Ledger ledger;
  public final Coverage coverage = new Coverage();

  /** The members whose disks were harmed since the cluster was last found whole. */
  public final Set<Integer> harmed = new HashSet<>();

  private final List<Observer> observers = new ArrayList<>();
  private final List<Address> seeds;
  private final List<Host> hosts = new ArrayList<>();
  private final List<SimProcess> clients = new ArrayList<>();
  private int clientsStarted;

  public Cluster(World world, Settings settings) {
    this.world = world;
    this.chance = world.chance();
    this.settings = settings;
    seeds = IntStream.range(0, settings.seeds()).mapToObj(Cluster::address).toList();
    network = new Network(world, new Wiretap(world, observers));
    log = new ModelLog(world, network, options(0).initialVoters());
    ledger = new Ledger(settings);
    truth = new Truth(world, ledger, observers);
    observers.add(truth);
    log.aroundCommit(truth::beforeLogged, truth::apply);
    while (hosts.size() < settings.nodes()) {
      addHost();
    }
  }

  private static Address address(int node) {
    return new Address("n" + node, 7000);
  }

  private NodeOptions options(int node) {
    return NodeOptions.defaults(address(node), seeds)
        .withMemoryBytes(settings.nodeMemoryBytes())
        .withFanOut(settings.fanOut())
        .withRepairAfter(settings.repairAfter())
        .withAbandonAfter(settings.abandonAfter())
        .withScrubEvery(Duration.ofSeconds(4));
  }

  public void addHost() {
    hosts.add(new Host(this, options(hosts.size())));
  }

  public void observe(Observer observer) {
    observers.add(observer);
  }

  /** All but those that are gone for good. */
  public List<Host> hosts() {
    return hosts.stream().filter(host -> !host.isRetired()).toList();
  }

  public Optional<Host> host(String name) {
    return hosts().stream().filter(host -> host.name().equals(name)).findAny();
  }

  public Optional<Member> memberAt(Host host) {
    return truth.catalog().memberAt(host.address());
  }

  public Optional<Host> leader() {
    return Optional.ofNullable(log.leader()).flatMap(address -> host(address.host()));
  }

  public SimProcess newClient(String role) {
    SimProcess process = new SimProcess(world, chance.pick(CLIENT_HOSTS), role + ++clientsStarted);
    clients.add(process);
    process.atDeath(() -> clients.remove(process));
    return process;
  }

  public List<SimProcess> clients() {
    return List.copyOf(clients);
  }

  public int voters() {
    return options(0).initialVoters().size();
  }

  public List<SimProcess> processes() {
    return Stream.concat(hosts().stream().map(Host::process), clients.stream()).toList();
  }

  public Permacode connect(SimProcess process, ClientOptions options) {
    Disk spill = mount(new Drive(world), process);
    return Permacode.over(
        process, network.transportFor(process), spill, seeds, options, settings.fanOut());
  }

  Disk mount(Drive drive, SimProcess process) {
    drive.beforeOperation(
        (operation, file) -> observers.forEach(each -> each.disk(process, operation, file)));
    return drive.mount(process);
  }
}

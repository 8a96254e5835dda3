package dev.permacode.simulator.world;

import dev.permacode.consensus.StateMachine;
import dev.permacode.core.env.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for Raft: one log that never loses a committed command, and every misbehaviour that
 * Raft allows around it. Leaders change, outlive their terms and lose acknowledgements; followers
 * lag; nothing commits without a majority.
 */
public final class ModelLog {
  private static final Duration TICK = Duration.ofMillis(150);

  /** The state after the first {@code length} commands. */
  record Snapshot(int length, byte[] bytes) {}

  final World world;
  final List<Address> addresses;
  final List<ModelVoter.Proposal> committed = new ArrayList<>();

  /** The log before it is gone: a voter that is further behind must restore it. */
  @Nullable Snapshot snapshot;

  int restores;

  private final Network network;
  private final Map<Address, ModelVoter> voters = new LinkedHashMap<>();
  private Consumer<byte[]> beforeCommit = command -> {};
  private Consumer<byte[]> afterCommit = command -> {};
  private @Nullable ModelVoter leader;
  private long term;
  private int ticksWithoutLeader;

  public ModelLog(World world, Network network, List<Address> addresses) {
    this.world = world;
    this.network = network;
    this.addresses = addresses;
    world.after(TICK, this::tick);
  }

  /** A node that is not among the voters never hears of the log. */
  public ModelVoter join(Address address, SimProcess process, StateMachine machine) {
    ModelVoter voter = new ModelVoter(this, address, process, machine);
    if (addresses.contains(address)) {
      voters.put(address, voter);
      voter.readOwnDisk();
    }
    return voter;
  }

  /** Both may strike: after the first, the command commits only if its leader still can. */
  public void aroundCommit(Consumer<byte[]> before, Consumer<byte[]> after) {
    beforeCommit = before;
    afterCommit = after;
  }

  public @Nullable Address leader() {
    return leader == null ? null : leader.address;
  }

  /** Loses the command and all after it, as if every voter's disk went back. They must be down. */
  public void forgetFrom(byte[] command) {
    int kept = 0;
    while (!Arrays.equals(committed.get(kept).command(), command)) {
      kept++;
    }
    committed.subList(kept, committed.size()).clear();
    snapshot = null;
    leader = null;
  }

  /** Starts from what another log has committed. */
  public void adopt(ModelLog other) {
    committed.addAll(other.committed);
  }

  public int restores() {
    return restores;
  }

  boolean straggles() {
    return network.straggles();
  }

  boolean isLeader(ModelVoter voter) {
    return voter.equals(leader);
  }

  boolean hasMajority(ModelVoter voter) {
    int reached = 0;
    for (ModelVoter other : voters.values()) {
      reached += inTouch(voter, other) ? 1 : 0;
    }
    return 2 * reached > addresses.size();
  }

  private boolean inTouch(ModelVoter one, ModelVoter other) {
    return one.process.isRunning()
        && other.process.isRunning()
        && network.carries(one.process.host(), other.process.host())
        && network.carries(other.process.host(), one.process.host());
  }

  private void tick() {
    world.after(TICK, this::tick);
    if (leader != null && hasMajority(leader)) {
      ticksWithoutLeader = 0;
      advance(leader);
    } else if (++ticksWithoutLeader > world.chance().between(1, 6)) {
      elect();
    }
  }

  /** Holds an election, whether or not the leader is well. */
  public void elect() {
    List<ModelVoter> candidates = voters.values().stream().filter(this::hasMajority).toList();
    ModelVoter old = leader;
    leader = null;
    if (old != null) {
      // Some of what it proposed had reached the voter that wins.
      for (int kept = world.chance().below(old.proposed.size() + 1); kept > 0; kept--) {
        commit(old.proposed.remove());
      }
      old.depose();
    }
    if (!candidates.isEmpty()) {
      ModelVoter winner = world.chance().pick(candidates);
      leader = winner;
      winner.lead(++term);
      world.log(winner.process.host(), () -> "wins the election for term " + term);
      advance(winner);
    }
  }

  /** Commits what the voter proposed and tells the others, if it really leads. */
  void advance(ModelVoter voter) {
    while (isLeader(voter) && hasMajority(voter) && !voter.proposed.isEmpty()) {
      beforeCommit.accept(voter.proposed.element().command());
      if (isLeader(voter) && hasMajority(voter)) {
        commit(voter.proposed.remove());
      }
    }
    if (isLeader(voter) && hasMajority(voter)) {
      for (ModelVoter other : voters.values()) {
        if (inTouch(voter, other)) {
          other.hearFrom(voter);
        }
      }
    }
  }

  private void commit(ModelVoter.Proposal proposal) {
    committed.add(proposal);
    afterCommit.accept(proposal.command());
  }
}

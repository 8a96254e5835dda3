package dev.permacode.simulator.cluster;

import dev.permacode.consensus.Archive;
import dev.permacode.consensus.Consensus;
import dev.permacode.consensus.Position;
import dev.permacode.consensus.StateMachine;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Attempt;
import dev.permacode.records.WitnessRecord;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.simulator.world.Network;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.simulator.world.World;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Stands between every node's log and its catalog. The first node to apply a command tells the
 * {@link Truth}, and all others must then apply the same command in the same place.
 */
public final class LogTap {
  private final World world;
  private final Truth truth;
  private final List<byte[]> history = new ArrayList<>();
  private final boolean follows;
  private int restores;
  private final IntSupplier fences;

  /** For each command, how many had been proposed before it first was. */
  private final Map<ByteBuffer, Integer> proposals = new HashMap<>();

  private final List<Setback> setbacks = new ArrayList<>();

  /** A voter's log may have lost any of so many proposals, after so many fences. */
  private record Setback(int proposals, int fences) {}

  private Witnessed witnessed =
      new Witnessed(0, new Topology(0, 0, List.of(), List.of(), 0), 0, Set.of());
  private long witnessedIndex;
  private final Map<SimProcess, Consensus> logs = new LinkedHashMap<>();
  private boolean hasLostEntries;

  /** The catalog as it was when the witness's record was sent, after that many commands. */
  public record Witnessed(int commands, Topology topology, long lastAttempt, Set<Long> open) {
    public boolean hasClosed(long attempt) {
      return attempt <= lastAttempt && !open.contains(attempt);
    }
  }

  /** A cluster that starts from old disks can't be followed: its first commands are not seen. */
  LogTap(World world, Truth truth, boolean follows, IntSupplier fences) {
    this.fences = fences;
    this.follows = follows;
    this.world = world;
    this.truth = truth;
  }

  /** How often a node has gone on from a snapshot. */
  public int restores() {
    return restores;
  }

  public Witnessed witnessed() {
    return witnessed;
  }

  /** Whether a fence has left unwitnessed commands behind, which the {@link Truth} can't follow. */
  public boolean hasLostEntries() {
    return hasLostEntries;
  }

  /** A voter's log has just been replaced by an old copy. */
  public void noteOldLog() {
    setbacks.add(new Setback(proposals.size(), fences.getAsInt()));
  }

  /** A voter's log may lose its end at any time until the cluster has healed. */
  public void noteDoubtfulLog() {
    setbacks.add(new Setback(Integer.MAX_VALUE, fences.getAsInt()));
  }

  public void noteHealed() {
    setbacks.clear();
  }

  /** Only by a fence that follows a setback, which in turn follows the command's proposal. */
  private boolean mayBeLost(int place) {
    int proposal = proposals.getOrDefault(ByteBuffer.wrap(history.get(place)), 0);
    return place >= witnessed.commands
        && setbacks.stream()
            .anyMatch(it -> proposal < it.proposals && fences.getAsInt() > it.fences);
  }

  Runnable onceWitnessed(WitnessRecord record) {
    Witnessed sent = now();
    boolean isALeaders =
        record.claim().isEmpty()
            && record.at().filter(at -> at.term() == record.term()).isPresent();
    return () -> {
      if (isALeaders && sent.commands >= witnessed.commands) {
        witnessed = sent;
        witnessedIndex = record.at().orElseThrow().index();
        noteIfWitnessedAlready();
      }
    };
  }

  /** A record's position may cover entries that were committed, and are applied only now. */
  private void noteIfWitnessedAlready() {
    logs.keySet().removeIf(process -> !process.isAlive());
    if (!logs.isEmpty()
        && logs.values().stream().allMatch(it -> it.committed().index() <= witnessedIndex)) {
      witnessed = now();
    }
  }

  private Witnessed now() {
    Catalog catalog = truth.catalog();
    return new Witnessed(
        history.size(),
        catalog.topology(),
        catalog.lastAttempt(),
        catalog.attempts().stream().map(Attempt::id).collect(Collectors.toSet()));
  }

  private void note(int place, byte[] step, Runnable tellTruth) {
    if (!follows || (place < history.size() && Arrays.equals(history.get(place), step))) {
      return;
    }
    try {
      if (place == history.size()) {
        history.add(step);
      } else if (!truth.isFrozen()) {
        hasLostEntries = mayBeLost(place);
        throw new Violation("OneLog", "two nodes applied different commands in place " + place);
      }
      tellTruth.run();
      noteIfWitnessedAlready();
    } catch (Violation found) {
      world.fail(found);
    }
  }

  StateMachine watch(StateMachine machine) {
    return new StateMachine() {
      private int applied;

      @Override
      public byte[] apply(byte[] command) {
        note(applied++, command, () -> truth.apply(command));
        return machine.apply(command.clone());
      }

      @Override
      public void moved(long cluster) {
        byte[] step = ByteBuffer.allocate(Long.BYTES).putLong(cluster).array();
        note(applied++, step, () -> truth.catalog().moved(cluster));
        machine.moved(cluster);
      }

      @Override
      public void snapshot(OutputStream out) throws IOException {
        new DataOutputStream(out).writeInt(applied);
        machine.snapshot(out);
      }

      @Override
      public void restore(InputStream in) throws IOException {
        applied = new DataInputStream(in).readInt();
        restores += applied > 0 ? 1 : 0;
        machine.restore(in);
      }

      @Override
      public void attach(Archive archive) {
        machine.attach(archive);
      }

      @Override
      public List<Long> seal() {
        return machine.seal();
      }

      @Override
      public byte[] lossWarning() {
        return machine.lossWarning();
      }

      @Override
      public boolean mayBePutAside(Predicate<Position> rivalHolds) {
        return machine.mayBePutAside(rivalHolds);
      }

      @Override
      public boolean isDamaged() {
        return machine.isDamaged();
      }
    };
  }

  /**
   * Tells of each command on its way in. Its caller may stall there, perhaps until a later term.
   */
  Consensus watch(Consensus consensus, SimProcess process, Network network) {
    logs.put(process, consensus);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("submit")) {
            network.mayStall(process);
            proposals.putIfAbsent(ByteBuffer.wrap((byte[]) arguments[0]), proposals.size());
            truth.beforeLogged((byte[]) arguments[0]);
            process.nanoTime();
          }
          try {
            return method.invoke(consensus, arguments);
          } catch (InvocationTargetException wrapper) {
            throw wrapper.getCause();
          }
        };
    return (Consensus)
        Proxy.newProxyInstance(
            Consensus.class.getClassLoader(), new Class<?>[] {Consensus.class}, handler);
  }
}

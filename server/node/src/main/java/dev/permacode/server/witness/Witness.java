package dev.permacode.server.witness;

import dev.permacode.consensus.Register;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.legacy.ContestedFlags;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * A place that no restore of the cluster's disks touches. A restore of every disk looks like a
 * power cut from within, so the leader writes there how far the catalog is before it tells anyone.
 */
public final class Witness {

  private final WitnessStore store;
  private final boolean isNamed;
  private final BooleanSupplier knowsACluster;
  private final boolean sharesTheNodesDisk;

  private Witness(
      WitnessStore store,
      boolean isNamed,
      BooleanSupplier knowsACluster,
      boolean sharesTheNodesDisk) {
    this.store = store;
    this.isNamed = isNamed;
    this.knowsACluster = knowsACluster;
    this.sharesTheNodesDisk = sharesTheNodesDisk;
  }

  /** One that the catalog adopts. From then on no load is confirmed without that very one. */
  public static Witness named(WitnessStore store) {
    return new Witness(
        store, true, () -> store.names().stream().anyMatch(WitnessFiles::isOne), false);
  }

  /** One that nobody asked for. It tells of what it has, and is made afresh when it has gone. */
  public static Witness byDefault(WitnessStore store, BooleanSupplier knowsACluster) {
    return new Witness(store, false, knowsACluster, false);
  }

  /** For one that a snapshot of this node's file system would take along. */
  public Witness onTheNodesDisk() {
    return new Witness(store, isNamed, knowsACluster, true);
  }

  public boolean sharesTheNodesDisk() {
    return sharesTheNodesDisk;
  }

  public boolean isNamed() {
    return isNamed;
  }

  /** What its copies and moves share here. By default it is 0, and each is a cluster of its own. */
  public long originOf(Catalog catalog) {
    return isNamed ? catalog.origin() : 0;
  }

  /** Why a cluster may have been here, which may yet run. It follows the witness's name. */
  public Optional<String> doubtOnFounding() {
    if (isNamed && !store.exists()) {
      return Optional.of(
          "is not there, so it can't tell whether it knows a cluster. Mount it, or make that folder if it is new, and run this again");
    }
    return Optional.of("knows a cluster").filter(_ -> knowsACluster.getAsBoolean());
  }

  /** For one task at a time. */
  public WitnessFiles files() {
    return new WitnessFiles(store);
  }

  /** For the catalog's voters, which go by a record only while it counts. */
  public Register register(Scheduler chance) {
    return (cluster, change) -> {
      while (true) {
        ClusterRecord file = files().readRecord(cluster);
        Optional<Register.Mark> mark =
            file.mark()
                .filter(
                    _ ->
                        isNamed == (file.record().label() != 0)
                            && !file.isACopy()
                            && file.isLabelled());
        Optional<Register.Mark> next = mark.map(change);
        if (next.equals(mark)
            || file.replaceWith(
                    file.record().fenced(next.orElseThrow().term(), next.orElseThrow().fence()),
                    chance)
                .filter(it -> !it.mayBeARefill())
                .isPresent()) {
          return next;
        }
      }
    };
  }

  public LeaseNotes leaseNotes(Scheduler scheduler) {
    return new LeaseNotes(store, scheduler);
  }

  public TakeoverFiles takeovers() {
    return new TakeoverFiles(store);
  }

  /** Fails unless this is the witness that the cluster knows by that label. */
  public OtherSides otherSides(long cluster, long label) {
    WitnessFiles files = files();
    WitnessFiles.Contents all = files.read(cluster, 0);
    if (label != 0 && !all.vouchesAs(label)) {
      throw PermacodeException.unavailable("The witness " + store + " is not the cluster's.");
    }
    return OtherSides.read(files, all);
  }

  public OwnerFiles owners() {
    return new OwnerFiles(store);
  }

  /**
   * Makes any of that origin's copies that an earlier release runs wait for this cluster's marker.
   */
  void flagAsContested(long cluster, long origin) {
    store.create(ContestedFlags.nameOf(cluster, origin), new byte[0]);
  }

  public ErasureFiles erasures() {
    return new ErasureFiles(store);
  }

  @Override
  public String toString() {
    return store.toString();
  }
}

package dev.permacode.simulator.cluster;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import dev.permacode.records.StoredPosition;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessRecord;
import dev.permacode.server.witness.WitnessStore;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.World;
import dev.permacode.store.SwapFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Storage outside the cluster. Its calls take time, and promise no more than they must. */
public final class SimWitness {
  /** How it answers. */
  public enum Health {
    SOUND,
    /** Every call fails. A write may land all the same. */
    FAILING,
    /** No call returns until it is sound again. */
    HANGING,
    /** An empty folder is in its place, and takes writes. */
    UNMOUNTED
  }

  /** Is told of each erasure's list as it lands, with its origin. */
  BiConsumer<Long, ErasureList> onList = (_, _) -> {};

  /** Is told as a record is sent, and returns what is to be told if it lands. */
  private Function<WitnessRecord, Runnable> onRecord = _ -> () -> {};

  private static final String LISTS = "erasures/";
  private static final String RECORD = "-record";

  private final World world;
  private final SortedMap<String, byte[]> files = new TreeMap<>();
  private final SortedMap<String, byte[]> underTheMount = new TreeMap<>();
  private Health health = Health.SOUND;
  private CompletableFuture<Boolean> changed = new CompletableFuture<>();
  private final Set<String> unmountedOn = new TreeSet<>();
  private final Set<String> cutOff = new TreeSet<>();
  private final Set<String> readOnlyOn = new TreeSet<>();
  private final SortedMap<String, Duration> distances = new TreeMap<>();
  private final Set<String> unreadable = new TreeSet<>();
  private final List<WitnessEntry> forgotten = new ArrayList<>();
  private boolean cutsOffWriters;
  private LongPredicate keepsListsOf = _ -> false;
  private Predicate<String> failsFirstListRead = _ -> false;
  private int writes;

  private int fences;
  private long birth = 1;
  private Optional<List<Runnable>> detained = Optional.empty();
  private boolean takesLateWrites;
  private boolean swapsIntoAGap;

  /** The last records that could be fenced, if it has been emptied since. */
  private final SortedMap<String, byte[]> lostRecords = new TreeMap<>();

  private Duration delay = Duration.ZERO;

  public SimWitness(World world) {
    this.world = world;
  }

  /** As it is now, in another world. */
  public SimWitness copyTo(World elsewhere) {
    SimWitness copy = new SimWitness(elsewhere);
    copy.files.putAll(files);
    copy.lostRecords.putAll(lostRecords);
    return copy;
  }

  public void setHealth(Health now) {
    health = now;
    CompletableFuture<Boolean> awaited = changed;
    changed = new CompletableFuture<>();
    awaited.complete(true);
  }

  /** From now on a write lands, but fails, and so does every later call from that machine. */
  public void cutOffWriters() {
    cutsOffWriters = true;
  }

  /**
   * From now on it keeps these origins' lists of erasures when it is emptied. A dropped
   * dictionary's are nowhere else.
   */
  public void keepListsOf(LongPredicate origins) {
    keepsListsOf = origins;
  }

  private boolean isKeptList(String name) {
    int start = LISTS.length();
    return name.startsWith(LISTS)
        && keepsListsOf.test(HexFormat.fromHexDigitsToLong(name, start, start + 16));
  }

  public void watchRecords(Function<WitnessRecord, Runnable> watcher) {
    onRecord = watcher;
  }

  /** From now on a swap that fails, or whose process dies, may land seconds later. */
  public void takeLateWrites() {
    takesLateWrites = true;
  }

  /** From now on a swap succeeds on a file that has gone, as in some releases of MinIO. */
  public void swapIntoGaps() {
    swapsIntoAGap = true;
  }

  /** Puts back what was emptied, unless a record has been founded since. Returns whether it did. */
  public boolean putBackLostRecords() {
    boolean isDue = !lostRecords.isEmpty() && records().allMatch(it -> it.at().isEmpty());
    if (isDue) {
      files.putAll(lostRecords);
    }
    lostRecords.clear();
    return isDue;
  }

  /** From now on every swap fails, and its landing is added to this list. */
  public List<Runnable> detainSwaps() {
    detained = Optional.of(new ArrayList<>());
    return detained.orElseThrow();
  }

  /** From now on its files show that they are copies of those that it had. */
  public void becomeACopy() {
    birth++;
  }

  public void endDetention() {
    detained = Optional.empty();
  }

  public int fences() {
    return fences;
  }

  /** Adds this to each way of every call. */
  public void slowDown(Duration eachWay) {
    delay = eachWay;
  }

  /** Every call from that machine fails, until {@link #endCutOffs}. */
  public void cutOff(Host host) {
    cutOff.add(host.name());
  }

  public void endCutOff(Host host) {
    cutOff.remove(host.name());
  }

  public void endCutOffs() {
    cutOff.clear();
  }

  public void unmountOn(Host host) {
    unmountedOn.add(host.name());
  }

  public void slowDownOn(Host host, Duration eachWay) {
    distances.put(host.name(), eachWay);
  }

  public void makeReadOnlyOn(Host host) {
    readOnlyOn.add(host.name());
  }

  /** On these machines, a process's first read of an erasure's list fails. */
  public void failFirstListReadOn(Predicate<String> machines) {
    failsFirstListRead = machines;
  }

  public void makeUnreadable(String name) {
    unreadable.add(name);
  }

  public SortedMap<String, byte[]> files() {
    return files;
  }

  /** The notes of leases don't count, since readers cause those. */
  public int writes() {
    return writes;
  }

  private Stream<WitnessRecord> records() {
    return files.entrySet().stream()
        .filter(file -> file.getKey().endsWith(RECORD))
        .map(file -> Frame.decode(WitnessRecord.class, file.getValue(), file.getKey()));
  }

  public List<StoredPosition> positions() {
    return records().flatMap(it -> it.at().stream()).toList();
  }

  private Stream<WitnessEntry> entries() {
    return records().map(WitnessRecord::entry);
  }

  /** The newest version of the dictionary that it tells of, or told of until it was emptied. */
  public long newestVersion(long of) {
    return Stream.concat(entries(), forgotten.stream())
        .flatMap(entry -> entry.dictionaries().stream())
        .filter(reached -> reached.dictionary() == of)
        .mapToLong(dictionary -> dictionary.head().version())
        .max()
        .orElse(0);
  }

  /** It is emptied whenever {@code emptiedInTerm} first gives another term than 0 and the last. */
  public WitnessStore seenBy(SimProcess process, LongSupplier emptiedInTerm) {
    AtomicLong lastEmptied = new AtomicLong();
    Runnable emptyIfDue =
        () -> {
          long term = emptiedInTerm.getAsLong();
          if (term != 0 && lastEmptied.getAndSet(term) != term) {
            entries().forEach(forgotten::add);
            if (records().anyMatch(it -> it.at().isPresent())) {
              lostRecords.clear();
              lostRecords.putAll(files);
              lostRecords.keySet().removeIf(name -> !name.endsWith(RECORD));
            }
            files.keySet().removeIf(name -> !isKeptList(name));
          }
        };
    return new View(process, "", emptyIfDue);
  }

  /** One folder, from one machine. */
  private final class View implements WitnessStore {
    private final SimProcess process;
    private final String prefix;
    private final Runnable beforeListing;
    private boolean hasReadAList;

    /** No bucket is emptied for a write, and filled again before its writer's next request. */
    private boolean hasRefilledAGap;

    View(SimProcess process, String prefix, Runnable beforeListing) {
      this.process = process;
      this.prefix = prefix;
      this.beforeListing = beforeListing;
    }

    private SortedMap<String, byte[]> inSight() {
      return isUnmounted() ? underTheMount : files;
    }

    private boolean isUnmounted() {
      return health == Health.UNMOUNTED || unmountedOn.contains(process.host());
    }

    // One way, there or back.
    private void travel() {
      process.sleep(
          world.chance().micros(50, 10_000).plus(distances.getOrDefault(process.host(), delay)));
      while (health == Health.HANGING) {
        process.await(changed, Scheduler.FOREVER);
      }
      if (health == Health.FAILING || cutOff.contains(process.host())) {
        throw PermacodeException.unavailable("The witness is down.");
      }
    }

    private Set<String> present() {
      return inSight().keySet().stream()
          .filter(name -> name.startsWith(prefix) && name.indexOf('/', prefix.length()) < 0)
          .map(name -> name.substring(prefix.length()))
          .collect(Collectors.toCollection(TreeSet::new));
    }

    @Override
    public Set<String> names() {

      beforeListing.run();
      travel();
      Set<String> names = present();
      travel();
      names.retainAll(present());
      return names;
    }

    @Override
    public Optional<byte[]> read(String name) {

      travel();
      boolean isFirstList = name.endsWith(".erased") && !hasReadAList;
      hasReadAList |= isFirstList;
      if (unreadable.contains(prefix + name)
          || (isFirstList && failsFirstListRead.test(process.host()))) {
        throw PermacodeException.unavailable("Can't read " + name);
      }
      boolean seesTheGap = hasRefilledAGap && name.endsWith(".witness");
      hasRefilledAGap &= !seesTheGap;
      return Optional.ofNullable((seesTheGap ? underTheMount : inSight()).get(prefix + name));
    }

    @Override
    public Optional<SwapFile.Revision> readRevision(String name) {
      beforeListing.run();
      Optional<byte[]> bytes = read(name);
      travel();
      return bytes.map(it -> new SwapFile.Revision(it.clone(), tagOf(it), birth));
    }

    private static String tagOf(byte[] bytes) {
      return bytes.length + "-" + Arrays.hashCode(bytes);
    }

    @Override
    public Optional<String> swap(String name, Optional<String> tag, byte[] bytes) {
      WitnessRecord record = Frame.decode(WitnessRecord.class, bytes, name);
      Runnable landed = onRecord.apply(record);
      if (detained.isPresent()) {
        detained.get().add(() -> land(name, tag, bytes, landed));
        throw PermacodeException.unavailable("The witness doesn't answer.");
      }
      AtomicBoolean hasArrived = new AtomicBoolean();
      if (takesLateWrites && world.chance().oneIn(3)) {
        world.after(
            world.chance().millis(20, 8_000),
            () -> {
              boolean isStray = !process.isAlive() || health == Health.FAILING;
              if (isStray && !cutOff.contains(process.host()) && !hasArrived.getAndSet(true)) {
                land(name, tag, bytes, landed);
              }
            });
      }
      arriveToWrite();
      boolean lands = !hasArrived.getAndSet(true) && land(name, tag, bytes, landed);
      hasRefilledAGap |= swapsIntoAGap && lands && tag.isPresent() && isUnmounted();
      returnFromWrite();
      return Optional.of(tagOf(bytes)).filter(_ -> lands);
    }

    private boolean land(String name, Optional<String> tag, byte[] bytes, Runnable landed) {
      Optional<byte[]> old = Optional.ofNullable(inSight().get(name));
      if (!old.map(View::tagOf).equals(tag) && !(old.isEmpty() && swapsIntoAGap)) {
        return false;
      }
      inSight().put(name, bytes);
      writes++;
      WitnessRecord record = Frame.decode(WitnessRecord.class, bytes, name);
      if (record.at().filter(at -> record.term() > at.term()).isPresent()
          && record.claim().isEmpty()) {
        fences++;
      }
      if (!isUnmounted()) {
        landed.run();
      }
      return true;
    }

    @Override
    public boolean swapsIntoAGap(String name) {
      return swapsIntoAGap;
    }

    private void arriveToWrite() {

      travel();
      if (readOnlyOn.contains(process.host())) {
        throw PermacodeException.unavailable("The witness is read-only.");
      }
    }

    private void returnFromWrite() {
      if (cutsOffWriters) {
        cutOff.add(process.host());
      }
      travel();
    }

    @Override
    public boolean create(String name, byte[] bytes) {
      arriveToWrite();
      boolean isNew = inSight().putIfAbsent(prefix + name, bytes) == null;
      writes += name.endsWith(".lease") ? 0 : 1;
      if (name.endsWith(".erased")) {
        onList.accept(
            HexFormat.fromHexDigitsToLong(name, 0, 16),
            Frame.decode(ErasureList.class, bytes, name));
      }
      returnFromWrite();
      return isNew;
    }

    @Override
    public void delete(String name) {
      travel();
      inSight().remove(prefix + name);
    }

    @Override
    public WitnessStore inside(String folder) {
      return new View(process, prefix + folder + "/", beforeListing);
    }

    @Override
    public String toString() {
      return "/witness" + (prefix.isEmpty() ? "" : "/" + prefix);
    }
  }
}

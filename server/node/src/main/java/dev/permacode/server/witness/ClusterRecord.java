package dev.permacode.server.witness;

import dev.permacode.consensus.Position;
import dev.permacode.consensus.Register;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Frame;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessRecord;
import dev.permacode.store.SwapFile;
import java.util.Optional;

/**
 * A cluster's {@link WitnessRecord} as it was last read or written. It can be replaced only while
 * it is still that.
 */
public final class ClusterRecord {
  private static final String ENDING = "-record";

  private final WitnessStore store;
  private final long cluster;
  private final Optional<String> tag;
  private final Optional<WitnessRecord> record;
  private final long birth;

  private ClusterRecord(
      WitnessStore store,
      long cluster,
      Optional<String> tag,
      Optional<WitnessRecord> record,
      long birth) {
    this.store = store;
    this.cluster = cluster;
    this.tag = tag;
    this.record = record;
    this.birth = birth;
  }

  static ClusterRecord read(WitnessStore store, long cluster) {
    String name = nameOf(cluster);
    Optional<SwapFile.Revision> found = store.readRevision(name);
    Optional<String> tag = found.map(SwapFile.Revision::tag);
    long birth = found.map(SwapFile.Revision::birth).orElse(0L);
    try {
      return new ClusterRecord(
          store,
          cluster,
          tag,
          found.map(it -> Frame.decode(WitnessRecord.class, it.bytes(), "The witness's " + name)),
          birth);
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.DAMAGED);
      return new ClusterRecord(store, cluster, tag, Optional.empty(), birth);
    }
  }

  ClusterRecord readAgain() {
    return read(store, cluster);
  }

  static String nameOf(long cluster) {
    return "%016x%s".formatted(cluster, ENDING);
  }

  static boolean isOne(String name) {
    return name.endsWith(ENDING);
  }

  static byte[] encode(WitnessRecord record) {
    return Frame.encode(WitnessRecord.class, record, FormatLevel.newest());
  }

  public long cluster() {
    return cluster;
  }

  public String name() {
    return nameOf(cluster);
  }

  boolean exists() {
    return tag.isPresent();
  }

  boolean isDamaged() {
    return tag.isPresent() && record.isEmpty();
  }

  /** Its file's, which each leader's entry names. */
  public long birth() {
    return birth;
  }

  /** Whether no leader has written it since it was copied here. It may then be an old one. */
  boolean isACopy() {
    long written = record().entry().birth();
    return written != 0 && written != birth;
  }

  /** A blank one, if there is none that can be read. */
  public WitnessRecord record() {
    return record.orElse(WitnessRecord.BLANK);
  }

  /** Nothing until it has been founded. */
  public Optional<Register.Mark> mark() {
    return record()
        .at()
        .map(
            at ->
                new Register.Mark(
                    record().term(), new Position(at.term(), at.index()), record().fence()));
  }

  Optional<WitnessEntry> confirmed() {
    return record().at().map(_ -> record().entry());
  }

  /** Whether the witness has the label that the record names, if it names one. */
  boolean isLabelled() {
    return record().label() == 0
        || store.read(WitnessFiles.labelOf(cluster, record().label())).isPresent();
  }

  /**
   * Returns nothing if the record has changed since. The write may have landed even then, and if
   * this throws.
   */
  public Optional<ClusterRecord> replaceWith(WitnessRecord next, Scheduler chance) {
    WitnessRecord unique = next.withNonce(chance.randomLong());
    return store
        .swap(name(), tag, encode(unique))
        .map(
            written ->
                new ClusterRecord(
                    store, cluster, Optional.of(written), Optional.of(unique), birth));
  }

  /**
   * Whether the write that made this may have refilled an emptied witness, as some stores let it.
   */
  public boolean mayBeARefill() {
    return store.swapsIntoAGap(name()) && !isLabelled();
  }
}

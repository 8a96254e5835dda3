package dev.permacode.storage.index;

import dev.permacode.core.Digests;
import dev.permacode.records.StoredRun;
import dev.permacode.storage.cache.Ranges;
import java.lang.ref.SoftReference;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable part of a shard's index: its {@link RunPage}s, and then its {@link Outline}. It
 * names strings by rank, so it outlasts merges and repairs of their files. It lies in an index
 * file, or on the heap while it is small and new. A <em>slice</em> is a run that has only a share
 * of the hashes, and leaves its outline to its {@link OldLevel}.
 */
public final class IndexRun {

  /** The two searches for a string share nothing that one flipped bit could change (R4). */
  public enum Copy {
    FIRST,
    SECOND
  }

  final StoredRun header;

  private final @Nullable IndexFile file;
  private final long position;
  private final byte[] onHeap;
  private final long seal;

  /** Soft, so that the heap does not grow with the dictionary (R12). */
  private final AtomicReferenceArray<@Nullable SoftReference<Outline>> outlines =
      new AtomicReferenceArray<>(Copy.values().length);

  private volatile @Nullable RunFilter filter;

  /** Whether this process has compared its entries with its sum. */
  private volatile boolean checked;

  private volatile boolean trusted;

  IndexRun(StoredRun header, IndexFile file, long position) {
    this(header, file, position, new byte[0]);
  }

  IndexRun(StoredRun header, byte[] onHeap) {
    this(header, null, 0, onHeap);
  }

  private IndexRun(StoredRun header, @Nullable IndexFile file, long position, byte[] onHeap) {
    this.header = header;
    this.file = file;
    this.position = position;
    this.onHeap = onHeap;
    this.seal = sumOfHeader();
  }

  private long sumOfHeader() {
    return header.firstRank()
        + header.count()
        + header.lowBits()
        + header.valueBits()
        + header.valueRadix()
        + header.pages()
        + (isExact() ? 1 : 0)
        + (isInPlace() ? 1 : 0)
        + (isTagged() ? 1 : 0)
        + sumOfPlace(header.slice());
  }

  /** What a slice's place adds to its sum, so that it can't pass for another. */
  static long sumOfPlace(Optional<StoredRun.Slice> slice) {
    return slice.isEmpty()
        ? 0
        : Digests.fold(slice.get().number(), slice.get().bits(), slice.get().endRank());
  }

  /** Throws if what says how to read it has changed. */
  public void requireIntact() {
    if (seal != sumOfHeader()) {
      throw damaged("has changed in memory");
    }
  }

  /** Compares a run that was found on disk with its sum, unless an earlier check may stand. */
  public void requireChecked() {
    if (!checked && !trusted) {
      RunScan.check(this);
    }
  }

  /** Lets its writer's check stand for now: a file is named only once its runs have passed (R4). */
  public void trustEarlierCheck() {
    trusted = true;
  }

  /** Repeats the writer's check, once in each process. */
  public void checkOnce(LongConsumer pace) {
    if (!checked) {
      pace.accept(bytes());
      RunScan.check(this);
    }
  }

  void markChecked() {
    checked = true;
  }

  public int shard() {
    return header.shard();
  }

  public long firstRank() {
    return header.firstRank();
  }

  public int count() {
    return header.count();
  }

  public long endRank() {
    return isSlice() ? header.slice().orElseThrow().endRank() : header.firstRank() + header.count();
  }

  public boolean isSlice() {
    return header.slice().isPresent();
  }

  public int sliceNumber() {
    return header.slice().map(StoredRun.Slice::number).orElse(0);
  }

  /** The share of its shard's keys that ask it. */
  public double shareOfKeys() {
    return Math.scalb(1.0, -header.slice().map(StoredRun.Slice::bits).orElse(0));
  }

  public long parentDigest() {
    return header.parentDigest();
  }

  public long digest() {
    return header.digest();
  }

  /** Whether an entry's value is its string's rank in the run, as against its stretch. */
  public boolean isExact() {
    return header.target() != StoredRun.Target.STRETCH;
  }

  boolean isTagged() {
    return header.tagged();
  }

  boolean isInPlace() {
    return header.target() == StoredRun.Target.SAME_PLACE;
  }

  public long bytes() {
    return bytesOf(header);
  }

  static long bytesOf(StoredRun header) {
    return ((long) header.pages() + Math.ceilDiv(header.outlineBytes(), RunPage.BYTES))
        * RunPage.BYTES;
  }

  public Optional<IndexFile> file() {
    return Optional.ofNullable(file);
  }

  long position() {
    return position;
  }

  PageGuide guide(Copy copy) {
    return isSlice() ? new SliceGuide(this) : outline(copy);
  }

  /** Not for a slice. */
  @SuppressWarnings("EnumOrdinal")
  public Outline outline(Copy copy) {
    SoftReference<Outline> reference = outlines.get(copy.ordinal());
    Outline outline = reference == null ? null : reference.get();
    if (outline == null) {
      outline = Outline.read(this);
      outlines.set(copy.ordinal(), new SoftReference<>(outline));
    }
    return outline;
  }

  void want(Ranges ranges, int firstPage, int pages) {
    if (file != null) {
      ranges.add(file.bytes, position + (long) firstPage * RunPage.BYTES, pages * RunPage.BYTES);
    }
  }

  boolean staysInMemory(int page) {
    return file == null || file.bytes.isKept(position + (long) page * RunPage.BYTES);
  }

  /** Whether the cache is keeping all of it, to judge by two pages. */
  public boolean staysInMemory() {
    return staysInMemory(header.pages() - 1) && staysInMemory(header.pages() / 2);
  }

  /** It has one only while the cache has no room for it. */
  public Optional<RunFilter> filter() {
    return Optional.ofNullable(filter);
  }

  public void setFilter(@Nullable RunFilter to) {
    filter = to;
  }

  public void wantOutline(Ranges ranges) {
    want(ranges, header.pages(), (int) (bytes() / RunPage.BYTES) - header.pages());
  }

  public void wantAll(Ranges ranges) {
    want(ranges, 0, (int) (bytes() / RunPage.BYTES));
  }

  /** Unchecked. More than a page counts as part of a pass through the run. */
  void read(long offset, byte[] into, int start, int length) {
    if (file == null) {
      System.arraycopy(onHeap, (int) offset, into, start, length);
    } else {
      file.read(position + offset, into, start, length);
    }
  }

  /** For bytes that have failed their checksum, which may be right on the disk. */
  void readAgain(long offset, byte[] into, int length) {
    if (file != null) {
      file.bytes.forget(position + offset, length);
    }
    read(offset, into, 0, length);
  }

  public DamagedRun damaged(String fault) {
    String place = file == null ? "" : " in file " + file.name();
    return new DamagedRun(
        this,
        file == null || file.mayKeepAllBut(this) ? null : file,
        "The index of shard " + shard() + place + " " + fault + ".");
  }
}

package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.OpenBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.PopularTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;

/**
 * One dictionary's part of the {@link PopularTable}, in front of its small reads. It lasts as long
 * as its {@link RecentStrings}, and never takes in an erased string either.
 */
final class PopularStrings implements AutoCloseable {
  /** Larger requests read whole files or ranges, and seldom repeat a key. */
  private static final int MOST_KEYS = 2048;

  private final PopularTable table;
  private final RecentStrings recent;
  private final PopularTable.Owner byHash;

  /** Apart, since an imported string's code is not its position. */
  private final PopularTable.Owner byPosition;

  PopularStrings(PopularTable table, RecentStrings recent) {
    this.table = table;
    this.recent = recent;
    this.byHash = table.newOwner();
    this.byPosition = table.newOwner();
  }

  private boolean takes(int keys) {
    return table.hasMemory() && keys <= MOST_KEYS;
  }

  /** As {@link Finder#find}. The search gets only the parts that have strings left to find. */
  long[] find(
      List<Finder.Part> parts,
      long size,
      OpenBlock strings,
      long[] hashes,
      BiFunction<List<Finder.Part>, FirstSearch.Known, long[]> search) {
    if (!takes(hashes.length) || strings.hasLabels()) {
      return search.apply(parts, _ -> false);
    }
    PopularTable.Lines lines = byHash.linesOf(hashes);
    Strings plain = new Strings(hashes.length, 0);
    strings.unpack(plain);
    long[] known = new long[hashes.length];
    List<Finder.Part> left = new ArrayList<>(parts.size());
    for (Finder.Part part : parts) {
      boolean lacks = false;
      for (int key = part.from(); key < part.to(); key++) {
        long code = lines.codeOf(key, plain);
        known[key] = code <= size ? code : Codes.NONE;
        lacks |= known[key] == Codes.NONE;
      }
      if (lacks) {
        left.add(part);
      }
    }
    long[] codes =
        search.apply(
            left,
            into -> {
              System.arraycopy(known, 0, into, 0, known.length);
              return true;
            });
    for (Finder.Part part : left) {
      long[] barred = recent.erasedCodes(part.shard(), part.chain());
      for (int key = part.from(); key < part.to(); key++) {
        if (codes[key] != known[key] && Arrays.binarySearch(barred, codes[key]) < 0) {
          lines.noteFound(key, plain, codes[key]);
        }
      }
    }
    return codes;
  }

  /** As {@link Finder#decode}, into an empty list. */
  boolean decode(Chain[] chains, long[] codes, Decoded into, Finder stored) {
    if (!takes(codes.length) || ChainReader.mayCopyPacked(chains)) {
      return stored.decode(chains, codes, into);
    }
    PopularTable.Lines lines = byPosition.linesOf(codes);
    Strings hits = new Strings(codes.length, codes.length * PopularTable.MOST_STRING_BYTES);
    boolean[] isHit = new boolean[codes.length];
    Chain[] otherChains = new Chain[codes.length];
    long[] otherCodes = new long[codes.length];
    int missed = 0;
    for (int row = 0; row < codes.length; row++) {
      isHit[row] = lines.addStringOf(row, codes[row], hits);
      otherChains[missed] = chains[row];
      otherCodes[missed] = codes[row];
      missed += isHit[row] ? 0 : 1;
    }
    otherChains = Arrays.copyOf(otherChains, missed);
    if (ChainReader.mayCopyPacked(otherChains)) {
      return stored.decode(chains, codes, into);
    }
    Decoded others = new Decoded(null);
    if (!stored.decode(otherChains, Arrays.copyOf(otherCodes, missed), others)) {
      return false;
    }
    interleave(isHit, hits, others.plain, into);
    for (int row = 0; row < into.plain.count(); row++) {
      if (!isHit[row] && into.isBare(row)) {
        lines.noteFound(row, into.plain, codes[row]);
      }
    }
    return true;
  }

  /** If the others were cut short for want of room, so is this, no later. */
  private static void interleave(boolean[] isHit, Strings hits, Strings others, Decoded into) {
    into.plain.reserve(isHit.length, hits.totalBytes() + others.totalBytes());
    for (int row = 0, hit = 0; row < isHit.length && !into.isFull(); row++) {
      if (isHit[row]) {
        into.plain.add(hits, hit++);
      } else {
        into.plain.add(others, row - hit);
      }
    }
  }

  @Override
  public void close() {
    byHash.close();
    byPosition.close();
  }
}

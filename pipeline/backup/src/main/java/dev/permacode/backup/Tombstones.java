package dev.permacode.backup;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Erases strings from a block of a backup. */
final class Tombstones {
  private Tombstones() {}

  /** The blocks that take its place. There may be several, since a tombstone can be the longer. */
  static List<byte[]> put(KeyedHash hash, byte[] block, BitSet rows) {
    if (rows.isEmpty()) {
      return List.of(block);
    }
    Strings left = hash.erase(PackedBlock.unpack(block), rows::get);
    List<byte[]> blocks = new ArrayList<>();
    Strings fitting = new Strings();
    for (int row = 0; row < left.count(); row++) {
      fitting.add(left, row);
      if (PackedBlock.isFull(fitting) || row == left.count() - 1) {
        blocks.add(Packer.pack(fitting));
        fitting.clear();
      }
    }
    if (blocks.stream().mapToLong(it -> digestOf(hash, it)).sum() != digestOf(hash, block)) {
      throw PermacodeException.damaged(
          "A block of the backup changed as it was packed again. Test this machine's memory.");
    }
    return blocks;
  }

  /** A tombstone adds the same to it as its string did. */
  private static long digestOf(KeyedHash hash, byte[] block) {
    Strings strings = PackedBlock.unpack(block);
    return IntStream.range(0, strings.count())
        .mapToLong(row -> hash.digestTerm(strings, row, hash.of(strings, row)))
        .sum();
  }
}

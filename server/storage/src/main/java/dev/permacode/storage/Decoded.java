package dev.permacode.storage;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The strings of some codes in turn, as blocks that together hold no more than one may. */
final class Decoded {
  private final @Nullable IntPredicate isErased;
  private final List<byte[]> blocks = new ArrayList<>();
  private int packedCount;
  private int packedPlainBytes;

  /** Those after the blocks. */
  final Strings plain = new Strings();

  /** The test, if there is one, knows of erasures that the stored strings don't show yet. */
  Decoded(@Nullable IntPredicate isErased) {
    this.isErased = isErased;
  }

  int stringsLeft() {
    return PackedBlock.MAX_COUNT - packedCount - plain.count();
  }

  int bytesLeft() {
    return PackedBlock.TARGET_BYTES - packedPlainBytes - plain.totalBytes();
  }

  boolean isFull() {
    return stringsLeft() <= 0 || bytesLeft() <= 0;
  }

  boolean hasErased(int from, int to) {
    return isErased != null && IntStream.range(from, to).anyMatch(isErased);
  }

  /** Whether one of the plain strings is neither imported nor erased. */
  boolean isBare(int index) {
    boolean labelled =
        plain.hasLabels() && (plain.isErased(index) || plain.label(index).code() != Codes.NONE);
    return !labelled && (isErased == null || !isErased.test(packedCount + index));
  }

  /** The block must have no erased string. */
  void add(byte[] block) {
    packPlain();
    blocks.add(block);
    PackedBlock.Size size = PackedBlock.sizeOf(block);
    packedCount += size.count();
    packedPlainBytes += size.plainBytes();
  }

  List<byte[]> blocks() {
    packPlain();
    return blocks;
  }

  private void packPlain() {
    if (plain.count() > 0) {
      blocks.add(Packer.pack(hidingErased()));
      packedCount += plain.count();
      packedPlainBytes += plain.totalBytes();
      plain.clear();
    }
  }

  private Strings hidingErased() {
    if (!plain.hasLabels() && !hasErased(packedCount, packedCount + plain.count())) {
      return plain;
    }
    return Erased.blanked(plain, i -> isErased != null && isErased.test(packedCount + i));
  }
}

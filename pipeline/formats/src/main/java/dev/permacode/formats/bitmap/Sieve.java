package dev.permacode.formats.bitmap;

import static dev.permacode.formats.bitmap.Bitmap.FULL_LENGTH;

import java.util.List;

/** Lets through the members that a set has, or those that it lacks. Keys must come in order. */
final class Sieve {
  private final List<Bitmap> pieces;
  private final boolean passesMembers;
  private final Block mesh = new Block();
  private final char[] passed = new char[FULL_LENGTH];
  private int piece;
  private int next;

  Sieve(List<Bitmap> pieces, boolean passesMembers) {
    this.pieces = pieces;
    this.passesMembers = passesMembers;
  }

  /** Appends what gets through of a container that is not of runs. */
  void pass(Bitmap from, int container, Bitmap into) {
    long key = from.keys[container];
    if (!moveTo(key)) {
      if (!passesMembers) {
        into.append(from, container, container + 1);
      }
      return;
    }
    mesh.add(pieces.get(piece), next);
    int start = from.starts[container];
    if (from.counts[container] > FULL_LENGTH) {
      mesh.keepOf(from.data, start, passesMembers);
      mesh.moveTo(into, key);
      return;
    }
    int count = 0;
    for (int i = start; i < from.starts[container + 1]; i++) {
      passed[count] = from.data[i];
      count += mesh.has(from.data[i]) == passesMembers ? 1 : 0;
    }
    mesh.clear();
    into.appendList(key, passed, count);
  }

  /** Says whether the set has the key. */
  private boolean moveTo(long key) {
    while (piece < pieces.size() && pieces.get(piece).keys[next] < key) {
      if (++next == pieces.get(piece).containers) {
        piece++;
        next = 0;
      }
    }
    return piece < pieces.size() && pieces.get(piece).keys[next] == key;
  }
}

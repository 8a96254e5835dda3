package dev.permacode.gateway.arrow;

import dev.permacode.client.Mark;
import dev.permacode.core.strings.Codes;
import java.nio.ByteBuffer;

/** The integers that an answer's codes travel as. */
public enum CodeWidth {
  INT32(Integer.BYTES),
  INT64(Long.BYTES);

  final int bytes;

  CodeWidth(int bytes) {
    this.bytes = bytes;
  }

  /** For the codes that a mark vouches for. */
  public static CodeWidth of(Mark mark, boolean mayNarrow) {
    return mayNarrow && mark.size() <= Integer.MAX_VALUE ? INT32 : INT64;
  }

  void put(Codes codes, ByteBuffer into) {
    if (this == INT64) {
      into.asLongBuffer().put(codes.array());
      return;
    }
    for (int row = 0; row < codes.count(); row++) {
      into.putInt(Integer.BYTES * row, Math.toIntExact(codes.array()[row]));
    }
  }
}

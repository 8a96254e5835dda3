package dev.permacode.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.core.wire.Tag;
import org.junit.jupiter.api.Test;

class FrameTest {
  private static final NodeIdentity IDENTITY = new NodeIdentity(7, 1, FormatLevel.OLDEST);

  private static byte[] ofVersion(int version) {
    byte[] frame = Frame.encode(NodeIdentity.class, IDENTITY);
    Bytes.setInt(frame, frame.length - 12, version);
    Bytes.setInt(frame, frame.length - 4, Bytes.checksum(frame, 0, frame.length - 4));
    return frame;
  }

  private static Kind refusalOf(byte[] frame) {
    PermacodeException refusal =
        catchThrowableOfType(
            PermacodeException.class, () -> Frame.decode(NodeIdentity.class, frame, "identity"));
    assertThat(refusal).hasMessageStartingWith("identity ");
    return refusal.kind();
  }

  @Test
  void damagedTooOldAndTooNewDiffer() {
    assertThat(Frame.decode(NodeIdentity.class, ofVersion(2), "identity")).isEqualTo(IDENTITY);
    assertThat(refusalOf(ofVersion(0))).isEqualTo(Kind.TOO_OLD);
    assertThat(refusalOf(ofVersion(FormatLevel.newest() + 1))).isEqualTo(Kind.TOO_NEW);
    for (int bit = 0; bit < Byte.SIZE * ofVersion(2).length; bit++) {
      byte[] frame = ofVersion(2);
      frame[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(refusalOf(frame)).isEqualTo(Kind.DAMAGED);
    }
  }

  @Test
  void anUnknownFieldIsTooNewEvenUnderAKnownVersion() {
    record Later(@Tag(1) long cluster, @Tag(900) boolean added) {}
    assertThat(refusalOf(Frame.encode(Later.class, new Later(7, true)))).isEqualTo(Kind.TOO_NEW);
  }
}

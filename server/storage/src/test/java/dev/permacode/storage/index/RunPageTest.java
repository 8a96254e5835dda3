package dev.permacode.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunPageTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 13, RunPage.CHECKSUM_AT})
  void aSealedPageIsSoundOnlyUnchangedAndInItsPlace(int length) {
    Random random = new Random(length);
    byte[] page = new byte[length + Integer.BYTES];
    random.nextBytes(page);
    long salt = random.nextLong();
    RunPage.seal(page, length, salt, 7);
    assertThat(RunPage.isSound(page, length, salt, 7)).isTrue();
    assertThat(RunPage.isSound(page, length, salt, 8)).isFalse();
    for (int bit = 0; bit < Byte.SIZE * page.length; bit++) {
      byte[] changed = page.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(RunPage.isSound(changed, length, salt, 7)).isFalse();
    }
  }
}

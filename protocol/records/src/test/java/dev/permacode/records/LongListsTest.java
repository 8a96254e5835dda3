package dev.permacode.records;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.wire.Codec;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Stored lists that grow with age are read back past the limit of a message's. */
class LongListsTest {
  private static final int MANY = (1 << 20) + 1;

  private static <T> T zero(Class<T> type) {
    return Codec.decode(type, new byte[0]);
  }

  private static <T> T readBack(Class<T> type, T record) {
    return Frame.decode(type, Frame.encode(type, record), "It");
  }

  @Test
  void theLandmarksOfASnapshot() {
    List<SealedVersions.Landmark> landmarks =
        Collections.nCopies(MANY, zero(SealedVersions.Landmark.class));
    SealedVersions sealed = new SealedVersions(1, List.of(), landmarks, new long[0], new long[0]);

    assertThat(readBack(SealedVersions.class, sealed).landmarks().size()).isEqualTo(MANY);
  }

  @Test
  void theVersionsOfAManifestInFormatFour() {
    List<VersionRecord> versions = Collections.nCopies(MANY, zero(VersionRecord.class));
    BackupManifest manifest =
        new BackupManifest(
            zero(StoredSpec.class),
            zero(RuleRecord.class),
            zero(StoredHead.class),
            versions,
            new long[0],
            List.of(),
            0,
            1);

    assertThat(readBack(BackupManifest.class, manifest).versions().size()).isEqualTo(MANY);
  }
}

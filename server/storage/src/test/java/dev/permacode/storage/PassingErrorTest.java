package dev.permacode.storage;

import static dev.permacode.storage.Reference.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import org.junit.jupiter.api.Test;

/** Errors of the disk that come once. */
class PassingErrorTest {
  private final Reference reference = new Reference(1, 64, 1);
  private final TestReplica replica = new TestReplica(reference, 1);

  @Test
  void anIndexFileIsNotLeftByARenameThatFailedAfterItTookEffect() {
    TestReplica.load(numbered(0, 100), replica);
    replica.disk.afterRename =
        () -> {
          throw PermacodeException.unavailable("Input/output error");
        };
    assertThatThrownBy(replica::index).hasMessageContaining("Input/output");
    assertThat(replica.disk.list()).noneMatch(name -> name.contains(".index"));
  }

  /** Another thread takes the slab's mark off before the reader looks at it. */
  @Test
  void aRebaseThatSkippedStringsIsNotAcknowledged() {
    Reference.Load load = reference.begin(numbered(0, 100));
    replica.stage(load);
    TestReplica.load(numbered(0, 100), replica);
    Slab staged = replica.holdings.shard(0).staged(load.id()).orElseThrow().slab().orElseThrow();
    staged.forgetPages();
    int[] failuresLeft = {20};
    replica.disk.beforeRead =
        () -> {
          if (failuresLeft[0]-- > 0) {
            throw PermacodeException.damaged("Input/output error");
          }
          staged.recover();
        };

    assertThatThrownBy(() -> replica.rebase(load, 0)).hasMessageContaining("is damaged");
    assertThat(staged.isDamaged()).isFalse();
    assertThat(replica.rebase(load, 0).count()).isZero();
  }
}

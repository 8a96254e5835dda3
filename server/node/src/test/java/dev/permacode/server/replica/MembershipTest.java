package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.server.NodeOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  private static final Address ADDRESS = new Address("node", 1);

  @TempDir Path folder;

  /** Starts on the folder, under a leader that answers with this id. */
  private Membership startAndJoinAs(int id) {
    Topology topology = new Topology(1, 1, List.of(), List.of(), FormatLevel.newest());
    byte[] answer = Codec.encode(Reply.class, new Reply.Joined(id, topology, 0));
    Membership membership =
        new Membership(
            NodeOptions.defaults(ADDRESS, List.of(ADDRESS)),
            new SystemScheduler(),
            (_, _) -> CompletableFuture.completedFuture(answer),
            new LocalDisk(folder));
    membership.join();
    return membership;
  }

  @Test
  void aFolderKeepsItsFirstIdWhateverTheLeaderSaysLater() {
    assertThat(startAndJoinAs(3).id()).isEqualTo(3);
    assertThat(startAndJoinAs(6).id()).isEqualTo(3);
    assertThat(startAndJoinAs(6).identify().join().node()).isEqualTo(3);
  }
}

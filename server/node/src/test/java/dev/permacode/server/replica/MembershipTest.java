package dev.permacode.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Settlement;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.server.NodeOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  private static final Address ADDRESS = new Address("node", 1);

  private final List<Address> dialled = new ArrayList<>();

  @TempDir Path folder;

  /** Starts on the folder, under a leader that answers with this id. */
  private Membership startAndJoinAs(int id) {
    return startAndJoinAs(id, 1);
  }

  private Membership startAndJoinAs(int id, long cluster) {
    Topology topology = new Topology(cluster, 1, List.of(), List.of(), FormatLevel.newest());
    byte[] answer = Codec.encode(Reply.class, new Reply.Joined(id, topology, 0, Optional.empty()));
    Membership membership =
        new Membership(
            NodeOptions.defaults(ADDRESS, List.of(ADDRESS)),
            new SystemScheduler(),
            (to, _) -> {
              dialled.add(to);
              return CompletableFuture.completedFuture(answer);
            },
            new LocalDisk(folder));
    membership.join();
    return membership;
  }

  @Test
  void aFolderKeepsItsFirstIdWhateverTheLeaderSaysLater() {
    assertThat(startAndJoinAs(3).id()).isEqualTo(3);
    assertThat(startAndJoinAs(6).id()).isEqualTo(3);
    assertThat(startAndJoinAs(6).identify(List.of()).join().node()).isEqualTo(3);
  }

  @Test
  void aCopyDoesNotFollowAPulseThatIsMeantForAnotherNode() {
    Membership copy = startAndJoinAs(0);
    Address original = new Address("original", 1);
    copy.learnVoters(new Envelope(1, 3, 1, new NodeRequest.Probe()), List.of(original));
    copy.join();
    assertThat(dialled).doesNotContain(original);

    copy.learnVoters(new Envelope(1, 0, 1, new NodeRequest.Probe()), List.of(original));
    copy.join();
    assertThat(dialled).contains(original);
  }

  /** As when the answer of a lost history is read after the restored leader's first pulse. */
  @Test
  void aPlacementThatStaysAheadOfTheLeadersMayBeLost() {
    Membership membership = startAndJoinAs(0);
    membership.noteRevision(0);
    assertThat(membership.topologyMayBeLost()).as("one pulse may be older").isFalse();
    membership.noteRevision(0);
    assertThat(membership.topologyMayBeLost()).isTrue();
  }

  @Test
  void aFolderNamesAMovedClusterOnlyOnceThatIsKnownToBeCurrent() {
    startAndJoinAs(0, 1);
    Membership moved = startAndJoinAs(0, 3);
    IdentityFiles files = new IdentityFiles(new SystemScheduler(), new LocalDisk(folder));
    assertThat(files.read().cluster()).isOne();
    moved.settleIn();
    assertThat(files.read().cluster()).as("the witness lacks the move").isOne();

    moved.noteSettlement(new Settlement(1, 0, new long[0]));
    moved.settleIn();
    assertThat(files.read().cluster()).isEqualTo(3);
  }
}

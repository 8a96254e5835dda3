package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three voters whose logs are copies. */
class LossWarningTest {
  private static final long CLUSTER = 7;
  private static final List<Peer> PEERS =
      LongStream.of(1, 3, 5).mapToObj(id -> new Peer(id, new Address("n" + id, 1))).toList();
  private static final List<Address> SEEDS = PEERS.stream().map(Peer::address).toList();

  private final Scheduler scheduler = new SystemScheduler();

  @TempDir Path root;

  private Voter startOnACopy(Peer peer) throws IOException {
    LocalDisk disk = new LocalDisk(Files.createDirectory(root.resolve(peer.address().host())));
    Log log =
        new Log(
            new Owner(peer.id(), CLUSTER, peer.address(), SEEDS).withCopied(true), Snapshot.NONE);
    log.append(Entry.of(1, Roster.of(CLUSTER, PEERS)));
    Folder folder = new Folder(scheduler, disk);
    folder.save(log.takeUnsaved(), log::snapshot);
    folder.close();
    return new Voter(
        scheduler, Setup.of(peer.address(), SEEDS, false, 1 << 28), new Folder(scheduler, disk));
  }

  private static Reply.Status status(Voter voter, Voter asker) {
    return new Surveyor(voter, new Post(voter, (_, _) -> new CompletableFuture<>()))
        .status(CLUSTER, new VoterBoots.Place(asker.boot(), 0), Optional.empty());
  }

  @Test
  void votersOnCopiesSuspectALoss() throws IOException {
    Voter voter = startOnACopy(PEERS.getFirst());
    Reply.Status own = status(voter, voter);
    Map<Address, Reply.Status> answers = new HashMap<>(Map.of(own.address(), own));
    for (Peer other : PEERS.subList(1, 3)) {
      answers.put(other.address(), status(startOnACopy(other), voter));
    }
    VoterSurvey survey = new VoterSurvey(own, answers, Map.of(), List.of(), Gate.Witnessed.NOTHING);
    voter.heard(survey);
    voter.heard(survey);
    assertThat(voter.suspectsLoss()).isTrue();
  }
}

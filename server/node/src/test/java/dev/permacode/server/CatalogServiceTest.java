package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.consensus.Consensus;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Command;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.lease.Leases;
import dev.permacode.server.witness.WitnessInMemory;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogServiceTest {
  private static final Address SELF = new Address("self", 1);

  /** A log whose voters can't prove their history. */
  private static final class AwaitingWordOnLoss implements Consensus {
    long outage;
    int lossesAccepted;

    @Override
    public boolean awaitsWordOnLoss() {
      return true;
    }

    @Override
    public long outage() {
      return outage;
    }

    @Override
    public CompletableFuture<Boolean> acceptLoss(byte[] command) {
      lossesAccepted++;
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<byte[]> submit(byte[] command) {
      return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Boolean> barrier() {
      return new CompletableFuture<>();
    }

    @Override
    public Optional<Address> bestSurvivor() {
      return Optional.of(SELF);
    }

    @Override
    public long leadingTerm() {
      return 0;
    }

    @Override
    public boolean rejoined() {
      return false;
    }

    @Override
    public Optional<Address> leader() {
      return Optional.empty();
    }

    @Override
    public List<Address> voters() {
      return List.of(SELF);
    }

    @Override
    public Optional<String> waitingFor() {
      return Optional.empty();
    }
  }

  private static Reply resume(CatalogService service, long token) {
    CatalogRequest.Resume request = new CatalogRequest.Resume("users", 9, token, false, false);
    return service.answer(
        new Envelope(Envelope.ANY_CLUSTER, Envelope.ANY_NODE, 0, request), request);
  }

  @Test
  void aResumeFromAnEarlierOutageGivesNoHistoryUp(@TempDir Path root) {
    AwaitingWordOnLoss log = new AwaitingWordOnLoss();
    try (CatalogService service = leaderless(root, log)) {
      long stale = ((Reply.Resumed) resume(service, 0)).token();
      log.outage++;
      Reply again = resume(service, stale);
      assertThat(log.lossesAccepted).isZero();
      resume(service, ((Reply.Resumed) again).token());
      assertThat(log.lossesAccepted).isOne();
    }
  }

  @Test
  void aCopyLetsInOnlyTheNodesThatHaveItsSeeds(@TempDir Path root) {
    Scheduler scheduler = new SystemScheduler();
    Catalog catalog = new Catalog(() -> new Spool(scheduler, new LocalDisk(root), new Budget(0)));
    catalog.apply(Catalog.encode(new Command.Found(1, FormatLevel.newest())));
    catalog.moved(3);
    try (CatalogService service =
        new CatalogService(
            NodeOptions.defaults(SELF, List.of(SELF)),
            scheduler,
            (_, _) -> CompletableFuture.failedFuture(PermacodeException.unavailable("")),
            catalog,
            new SoloConsensus(SELF, catalog),
            new WitnessInMemory().open(),
            noLeases(scheduler))) {
      assertThatThrownBy(() -> joinFromTheOriginal(service, new Address("original", 1)))
          .hasMessageContaining("another cluster");
      assertThatThrownBy(() -> joinFromTheOriginal(service, SELF))
          .hasMessageContaining("can't reach this node");
    }
  }

  private static Reply joinFromTheOriginal(CatalogService service, Address seed) {
    CatalogRequest.Join join =
        new CatalogRequest.Join(
            0,
            new Address("joiner", 1),
            "",
            FormatLevel.newest(),
            List.of(seed),
            0,
            0,
            Optional.empty());
    return service.answer(new Envelope(1, Envelope.ANY_NODE, 0, join), join);
  }

  @Test
  void theAdminOfSomeDictionariesGivesNoVoterUp(@TempDir Path root) {
    AwaitingWordOnLoss log = new AwaitingWordOnLoss();
    try (CatalogService service = leaderless(root, log)) {
      long token = ((Reply.Resumed) resume(service, 0)).token();
      CatalogRequest.Resume word =
          new CatalogRequest.Resume("users", 9, token, false, false).limited();
      assertThatThrownBy(
              () ->
                  service.answer(
                      new Envelope(Envelope.ANY_CLUSTER, Envelope.ANY_NODE, 0, word), word))
          .hasMessageContaining("admin of the whole cluster");
      assertThat(log.lossesAccepted).isZero();
    }
  }

  private static Leases noLeases(Scheduler scheduler) {
    return new Leases(
        scheduler,
        new WitnessInMemory().open(),
        () -> 0,
        _ -> Set.of(),
        _ -> {
          throw PermacodeException.unavailable("There is no leader.");
        });
  }

  private static CatalogService leaderless(Path root, AwaitingWordOnLoss log) {
    Scheduler scheduler = new SystemScheduler();
    return new CatalogService(
        NodeOptions.defaults(SELF, List.of(SELF)),
        scheduler,
        (_, _) -> new CompletableFuture<>(),
        new Catalog(() -> new Spool(scheduler, new LocalDisk(root), new Budget(0))),
        log,
        new WitnessInMemory().open(),
        noLeases(scheduler));
  }
}

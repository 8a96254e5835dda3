package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.Bytes;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.security.Caller;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Codec;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.witness.ClusterRecord;
import dev.permacode.server.witness.LocationStore;
import dev.permacode.server.witness.Witness;
import dev.permacode.server.witness.WitnessFiles;
import dev.permacode.store.LocalFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A rename meets a credential that is limited to the old name. */
class MissedRenameTest implements Transport, Caller {
  private static final Address ADDRESS = SoloNode.ADDRESS;

  private final Scheduler scheduler = new SystemScheduler();
  private final Path folder;
  private final Witness witness;
  private final Node node;
  private volatile boolean isCutOff;

  MissedRenameTest(@TempDir Path folder, @TempDir Path outside) {
    this.folder = folder;
    witness = Witness.named(new LocationStore(new LocalFile(outside)));
    node =
        new Node(
            NodeOptions.defaults(ADDRESS, List.of(ADDRESS)),
            scheduler,
            this,
            new LocalDisk(folder),
            witness,
            machine -> new SoloConsensus(ADDRESS, machine));
  }

  /** The node hears no pulse, and the witness shows a rename that it has missed. */
  @Test
  @Timeout(120)
  void aCredentialForTheOldNameIsRefused() {
    node.start();
    try (node;
        Permacode client = connect(this)) {
      long id = client.create("d", DictionaryOptions.defaults().withShards(1).withReplicas(1)).id();
      while (describe(id).toString().contains("yet to hear")) {
        scheduler.sleep(Duration.ofMillis(50));
      }
      assertThat(describe(id)).isNotInstanceOf(Reply.Failure.class);

      isCutOff = true;
      WitnessFiles files = witness.files();
      Reached renamed = files.read(0, 0).reached().getFirst().withRenames(1);
      Reply reply;
      do {
        // The node still leads itself, and may replace the record.
        ClusterRecord record = files.readRecord(0);
        record.replaceWith(
            record
                .record()
                .confirming(
                    new WitnessEntry(List.of(renamed), List.of(), new long[0]),
                    record.record().at().orElseThrow(),
                    0),
            scheduler);
        scheduler.sleep(Duration.ofMillis(500));
        reply = describe(id);
      } while (!(reply instanceof Reply.Failure));

      assertThat(reply.toString()).contains("missed a rename");
    }
  }

  @Test
  @Timeout(120)
  void aClientThatIsLimitedToTheNameFollowsIt() {
    node.start();
    Transport limited = (_, request) -> node.handle(this, request).thenApply(Bytes::joined);
    DictionaryOptions small = DictionaryOptions.defaults().withShards(1).withReplicas(1);
    try (node;
        Permacode admin = connect(this);
        Permacode reader = connect(limited)) {
      admin.create("d", small);
      Dictionary open = reader.dictionary("d");
      admin.rename("d", "former");
      admin.create("d", small).load(Strings.of(List.of("apple")));

      assertThat(open.latest().size()).isEqualTo(1);
    }
  }

  private Permacode connect(Transport transport) {
    return Permacode.over(
        scheduler, transport, new LocalDisk(folder), List.of(ADDRESS), ClientOptions.defaults());
  }

  private Reply describe(long id) {
    Envelope request =
        new Envelope(
            Envelope.ANY_CLUSTER, Envelope.ANY_NODE, 0, new CatalogRequest.Describe("d", 0, id));
    return Codec.decode(Reply.class, Bytes.joined(node.handle(this, request.encode()).join()));
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    return isCutOff ? new CompletableFuture<>() : node.handle(request);
  }

  @Override
  public Limits limits() {
    return new Limits(List.of("d"), false);
  }

  @Override
  public Role role() {
    return Role.READ;
  }

  @Override
  public boolean isGone() {
    return false;
  }

  @Override
  public boolean hasRoomForAnswer() {
    return true;
  }

  @Override
  public CompletableFuture<?> reserveAnswer(int bytes) {
    return CompletableFuture.completedFuture(true);
  }
}

package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.PackedCodes;
import dev.permacode.core.strings.Packer;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.wire.Codec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever bytes a node is sent, it answers, and its codes stay as they were. */
class BadRequestTest {
  private static final Strings VALUES =
      Strings.of(IntStream.range(0, 60).mapToObj(i -> i == 0 ? "" : "user-" + i).toList());

  private static final long SEED = 7;

  /** The last request of each kind that real work caused. */
  private final Map<String, Envelope> samples = new ConcurrentSkipListMap<>();

  private SoloNode node;
  private Dictionary users;
  private Codes codes;

  @BeforeEach
  void loadAndRead(@TempDir Path folder) {
    node = new SoloNode(folder, 256 << 20);
    node.listener = message -> remember(Envelope.decode(message));
    Permacode client = node.client(ClientOptions.defaults());
    users =
        client.create(
            "users", DictionaryOptions.defaults().withReplicas(1).withShards(2).withSeed(SEED));
    codes = users.load(VALUES).codes();
    users.at(1).decode(users.latest().encode(VALUES));
    users.verify(1);
    client.status();
    node.listener = _ -> {};

    NodeRequest.Rebase rebase = sample(NodeRequest.Rebase.class);
    StagingId staging = rebase.staging();
    long id = rebase.dictionary();
    remember(
        addressed(new NodeRequest.Copy(id, staging, new int[] {0, 1}, new int[] {0, 0}, 1 << 20)));
    remember(addressed(new NodeRequest.Salvage(id, 0, new long[] {1, 5}, new int[] {2, 2}, false)));
    remember(addressed(new NodeRequest.Prove(id, rebase.parent(), new int[] {0, 1})));
  }

  @AfterEach
  void theNodeStillWorks() {
    try (SoloNode _ = node) {
      assertThat(users.load(Strings.of(List.of("one more"))).codes().get(0)).isEqualTo(61);
      assertThat(users.latest().encode(VALUES).array()).isEqualTo(codes.array());
      assertThat(users.verify(1).problems()).isEmpty();
    }
  }

  private void remember(Envelope envelope) {
    samples.put(envelope.request().getClass().getSimpleName(), envelope);
  }

  private <T> T sample(Class<T> type) {
    return type.cast(samples.get(type.getSimpleName()).request());
  }

  private Envelope addressed(Request<?> request) {
    Envelope real = samples.get("Rebase");
    return new Envelope(real.cluster(), real.node(), real.revision(), request);
  }

  private List<Reply> send(List<byte[]> messages) {
    List<CompletableFuture<byte[]>> calls =
        messages.stream().map(message -> node.call(SoloNode.ADDRESS, message)).toList();
    return calls.stream()
        .map(call -> Codec.decode(Reply.class, call.orTimeout(2, TimeUnit.MINUTES).join()))
        .toList();
  }

  private void assertRefused(List<byte[]> messages, Kind... kinds) {
    for (Reply reply : send(messages)) {
      assertThat(reply)
          .isInstanceOfSatisfying(
              Reply.Failure.class, failure -> assertThat(kinds).contains(failure.kind()));
    }
  }

  @Test
  void noiseAndCutOrPaddedRequestsAreRefused() {
    Random random = new Random(1);
    List<byte[]> messages = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      messages.add(new byte[i == 0 ? Transport.MAX_MESSAGE_BYTES : random.nextInt(1 << (i % 19))]);
      random.nextBytes(messages.getLast());
    }
    for (Envelope sample : samples.values()) {
      byte[] whole = sample.encode();
      IntStream.rangeClosed(0, whole.length + 1)
          .filter(length -> length != whole.length)
          .forEach(length -> messages.add(Arrays.copyOf(whole, length)));
    }
    assertRefused(messages, Kind.DAMAGED, Kind.TOO_NEW);
  }

  @Test
  void aRequestWithOneWrongByteIsAnsweredWithoutAnInternalError() {
    // With one wrong number, these are still orders that a node must follow.
    samples.keySet().removeAll(List.of("Join", "Pulse"));
    assertThat(samples).hasSizeGreaterThan(15);
    Random random = new Random(1);
    List<byte[]> messages = new ArrayList<>();
    for (Envelope sample : samples.values()) {
      byte[] whole = sample.encode();
      for (int at = 1; at < whole.length; at++) {
        for (int wrong : new int[] {0, 0xFF, whole[at] + 1, whole[at] - 1, random.nextInt()}) {
          messages.add(whole.clone());
          messages.getLast()[at] = (byte) wrong;
        }
      }
    }
    assertThat(send(messages))
        .filteredOn(reply -> reply instanceof Reply.Failure f && f.kind() == Kind.INTERNAL)
        .isEmpty();
  }

  @Test
  void listsThatDoNotPairUpAreRefused() {
    NodeRequest.Decode real = sample(NodeRequest.Decode.class);
    byte[] code = PackedCodes.pack(new long[] {1});
    byte[] message =
        addressed(
                new NodeRequest.Decode(
                    real.dictionary(), real.at(), new int[] {128}, new int[] {1}, code))
            .encode();
    // The shard's two bytes become two shards, for one count.
    message[message.length - code.length - 7] = 0;
    assertRefused(List.of(message), Kind.DAMAGED);
  }

  /** A few bytes can stand for a whole block of equal strings. */
  @Test
  void aSmallRequestThatStandsForBillionsOfStringsIsRefused() {
    NodeRequest.Encode real = sample(NodeRequest.Encode.class);
    // One shape of fixed bytes, so its keys take none.
    byte[] block = HexFormat.of().parseHex("0114000000808004808018010618757365722d3100000000");
    assertThat(PackedBlock.unpack(block).text(PackedBlock.MAX_COUNT - 1)).isEqualTo("user-1");
    List<byte[]> blocks = Collections.nCopies(100_000, block);
    assertRefused(
        List.of(addressed(new NodeRequest.Encode(real.dictionary(), real.at(), blocks)).encode()),
        Kind.INVALID);
  }

  @Test
  void aPieceWhoseStringsAreNotThoseThatTheWriterHashedIsRefused() {
    NodeRequest.Offer real = sample(NodeRequest.Offer.class);
    NodeRequest.Piece piece = real.pieces().getFirst();
    Strings changed = PackedBlock.unpack(piece.strings());
    changed.bytes()[0] ^= 1;
    NodeRequest.Piece wrong =
        new NodeRequest.Piece(piece.shard(), 0, true, Packer.pack(changed), piece.places());
    NodeRequest.Offer offer =
        new NodeRequest.Offer(real.dictionary(), real.attempt(), 1, real.base(), List.of(wrong));
    assertRefused(List.of(addressed(offer).encode()), Kind.DAMAGED);
  }

  @Test
  void aPieceInTheWrongShardOrOrderIsRefused() {
    int places =
        Arrays.stream(new KeyedHash(SEED, Long.SIZE).ofAll(VALUES))
            .mapToInt(hash -> (int) KeyedHash.placeInRange(hash, 2))
            .sum();
    NodeRequest.Offer real = sample(NodeRequest.Offer.class);
    NodeRequest.Piece piece = real.pieces().getFirst();
    for (NodeRequest.Piece wrong :
        List.of(
            new NodeRequest.Piece(1 - piece.shard(), 0, true, piece.strings(), piece.places()),
            new NodeRequest.Piece(piece.shard(), 0, true, Packer.pack(VALUES), places))) {
      NodeRequest.Offer offer =
          new NodeRequest.Offer(real.dictionary(), real.attempt(), 1, real.base(), List.of(wrong));
      assertRefused(List.of(addressed(offer).encode()), Kind.INVALID);
    }
  }

  @Test
  void aRequestForAnotherClusterOrNodeIsRefused() {
    Envelope read = samples.get("Encode");
    assertRefused(
        List.of(
            new Envelope(read.cluster() + 2, read.node(), 0, read.request()).encode(),
            new Envelope(read.cluster(), read.node() + 1, 0, read.request()).encode(),
            new Envelope(read.cluster() + 2, 0, 0, samples.get("Begin").request()).encode()),
        Kind.WRONG_NODE);
  }

  /** The catalog would keep it for ever, and send it to every node. */
  @Test
  void aNodeWithAnEndlessNameIsNotAdmitted() {
    Address endless = new Address("x".repeat(100_000), 1);
    assertRefused(
        List.of(addressed(new CatalogRequest.Join(Envelope.ANY_NODE, endless, "")).encode()),
        Kind.INVALID);
  }
}

package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.net.NettyTransport;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader whose memory can't hold every version's count of codes for every shard. */
class ReadersMemoryTest {
  @TempDir Path folder;
  private LocalNodes nodes;
  private final NettyTransport network = new NettyTransport(1);
  private final AtomicInteger questions = new AtomicInteger();
  private final List<String> values = new ArrayList<>();
  private Codes codes;
  private long memoryBytes = 64 << 10;

  @BeforeEach
  void loadVersions() {
    nodes = new LocalNodes(folder, 1);
    Dictionary users =
        nodes
            .client()
            .create("users", DictionaryOptions.defaults().withShards(1024).withReplicas(1));
    for (int hour = 0; hour < 8; hour++) {
      List<String> ids =
          IntStream.range(values.size(), values.size() + 2000).mapToObj(id -> "u" + id).toList();
      users.load(Strings.of(ids));
      values.addAll(ids);
    }
    codes = users.latest().encode(Strings.of(values));
  }

  @AfterEach
  void stop() {
    network.close();
    nodes.close();
  }

  private Snapshot reader(Path spill) {
    return client(spill).dictionary("users").latest();
  }

  private Permacode client(Path spill) {
    Transport counting =
        (to, bytes) -> {
          if (Envelope.decode(bytes).request() instanceof CatalogRequest.Locate) {
            questions.incrementAndGet();
          }
          return network.call(to, bytes);
        };
    ClientOptions little = ClientOptions.defaults().withMemoryBytes(memoryBytes);
    return Permacode.over(
        new SystemScheduler(), counting, new LocalDisk(spill), List.of(nodes.address(0)), little);
  }

  /** Returns how often it asked the catalog. */
  private int decodeAll(Snapshot reader) {
    Strings decoded = reader.decode(codes);
    assertThat(IntStream.range(0, decoded.count()).mapToObj(decoded::text)).isEqualTo(values);
    return questions.getAndSet(0);
  }

  @Test
  void itAsksTheCatalogForEachVersionOnlyOnce() {
    assertThatEachVersionIsAskedForOnce();
  }

  private void assertThatEachVersionIsAskedForOnce() {
    Snapshot reader = reader(folder);
    assertThat(decodeAll(reader)).isPositive();
    assertThat(decodeAll(reader)).isZero();
  }

  @Test
  void allOfItsDictionariesShareThatMemory() {
    Permacode client = client(folder);
    Snapshot reader = client.dictionary("users").latest();
    decodeAll(reader);
    // Each version takes some memory. There is room for these, or for those above, but not for
    // both.
    Dictionary other =
        nodes.client().create("other", DictionaryOptions.defaults().withShards(1).withReplicas(1));
    for (String value : values.subList(0, 40)) {
      other.load(Strings.of(List.of(value)));
    }
    client.dictionary("other").latest().decode(new Codes(other.latest().codes(0, 40).toArray()));
    questions.set(0);
    assertThat(decodeAll(reader)).isPositive();
  }

  @Test
  void aVersionsFurtherPagesTakeHardlyAnyOfThatMemory() {
    // An eighth of this has room for the 8 versions, but not for 16 pages of 160 bytes.
    memoryBytes = 16 << 10;
    assertThatEachVersionIsAskedForOnce();
  }

  @Test
  void itNeedsNoTemporaryFolder() {
    Snapshot reader = reader(folder.resolve("gone"));
    decodeAll(reader);
    assertThat(decodeAll(reader)).isPositive();
  }

  @Test
  void oneCallersInterruptDoesNotFailTheNext() {
    Snapshot reader = reader(folder);
    decodeAll(reader);
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> reader.decode(codes)).isInstanceOf(PermacodeException.class);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(decodeAll(reader)).isPositive();
    assertThat(decodeAll(reader)).isZero();
  }
}

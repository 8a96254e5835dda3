package dev.permacode.server;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.strings.Strings;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A check reads what a restart would read, and what it finds is repaired. */
@Timeout(180)
class ScrubTest {
  private static final Strings VALUES = numbered(0, 200_000);
  private static final DictionaryOptions ONE_SHARD = DictionaryOptions.defaults().withShards(1);

  @TempDir Path folder;

  private static Strings numbered(int from, int to) {
    return Strings.of(IntStream.range(from, to).mapToObj(i -> "user-" + i).toList());
  }

  private static List<String> packs(Path data) {
    return new LocalDisk(data).list().stream().filter(name -> name.endsWith(".pack")).toList();
  }

  enum Harm {
    /** The node keeps what that page holds in memory. */
    ROT_IN_THE_CONTENTS,
    REPLACED_BY_ZEROS,
    CUT_SHORT;

    void befall(Path pack) throws IOException {
      byte[] bytes = Files.readAllBytes(pack);
      try (RandomAccessFile file = new RandomAccessFile(pack.toFile(), "rw")) {
        switch (this) {
          case ROT_IN_THE_CONTENTS -> {
            int at = bytes.length - 16 - Bytes.getInt(bytes, bytes.length - 16) - 516;
            file.seek(at);
            file.write(bytes[at] ^ 1);
          }
          case REPLACED_BY_ZEROS -> {
            Arrays.fill(bytes, 0, 1000, (byte) 0);
            Files.move(Files.write(pack.resolveSibling("copy"), bytes), pack, REPLACE_EXISTING);
          }
          case CUT_SHORT -> file.setLength(bytes.length / 2);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void damageToEachNodeInTurnLosesNothingIfVerifyPassesInBetween(Harm harm) throws IOException {
    try (LocalNodes nodes = new LocalNodes(folder, 3, Duration.ofDays(1))) {
      Permacode client = nodes.client();
      Dictionary users = client.create("users", ONE_SHARD);
      long[] codes = users.load(VALUES).codes().array();
      LocalNodes.await(() -> users.verify(1).problems().isEmpty());
      for (int node = 0; node < 3; node++) {
        Path data = nodes.folderOf(node).resolve("data");
        String pack = packs(data).getFirst();
        harm.befall(data.resolve(pack));
        assertThat(users.at(1).encode(VALUES).array()).isEqualTo(codes);
        LocalNodes.await(() -> users.verify(1).problems().isEmpty());
        assertThat(packs(data)).as("a new copy").anyMatch(name -> !name.equals(pack));
      }
      IntStream.range(0, 3).forEach(nodes::stop);
      IntStream.range(0, 3).forEach(nodes::start);
      assertThat(users.at(1).encode(VALUES).array()).isEqualTo(codes);
    }
  }

  /** The copy is sound, so no check can object. But the voter has the original open. */
  @Test
  void aCommitGoesToTheLogThatHasTheName() throws IOException {
    try (LocalNodes nodes = new LocalNodes(folder, 1, Duration.ofDays(1))) {
      Dictionary users = nodes.client().create("users", ONE_SHARD.withReplicas(1));
      users.load(numbered(0, 10));
      assertThat(users.verify(1).problems()).isEmpty();
      Path log = nodes.folderOf(0).resolve("catalog/log");
      Files.move(Files.copy(log, folder.resolve("copy")), log, REPLACE_EXISTING);
      users.load(numbered(10, 20));
      nodes.stop(0);
      nodes.start(0);
      assertThat(users.latest().version()).isEqualTo(2);
    }
  }

  /** Its files can rot while the cache stays sound, until they are written again. */
  private static final class RottingDisk extends LocalDisk {
    final Set<String> rotten = ConcurrentHashMap.newKeySet();

    RottingDisk(Path folder) {
      super(folder);
    }

    @Override
    public File openUncached(String name) {
      return new ForwardingFile(open(name)) {
        @Override
        public void read(long position, byte[] into, int offset, int length) {
          super.read(position, into, offset, length);
          into[offset] ^= (byte) (position == 0 && rotten.contains(name) ? 1 : 0);
        }
      };
    }

    @Override
    public void rename(String from, String to) {
      super.rename(from, to);
      rotten.remove(to);
    }
  }

  private SoloNode start(Disk disk) {
    return new SoloNode(folder, 256 << 20, disk, new SystemScheduler());
  }

  @ParameterizedTest
  @ValueSource(strings = {".pack", "identity", "witness"})
  void verifyFindsRotUnderTheCache(String ending) {
    RottingDisk disk = new RottingDisk(folder);
    try (SoloNode node = start(disk);
        Permacode client = node.client(ClientOptions.defaults())) {
      Dictionary users = client.create("users", ONE_SHARD.withReplicas(1));
      LocalNodes.await(() -> client.status().nodes().getFirst().checkedSecondsAgo() >= 0);
      users.load(numbered(0, 100));
      LocalNodes.await(() -> disk.list().contains("witness"));
      assertThat(users.verify(1).problems()).isEmpty();

      String file = disk.list().stream().filter(name -> name.endsWith(ending)).findAny().get();
      disk.rotten.add(file);
      assertThat(users.verify(1).problems()).anyMatch(problem -> problem.contains(file));
      LocalNodes.await(() -> !disk.rotten.contains(file) || !disk.list().contains(file));
      assertThat(users.verify(1).problems()).isEmpty();
    }
  }

  @Test
  void verifyPutsBackTheSecondRecordOfTheIdentity() {
    LocalDisk disk = new LocalDisk(folder);
    try (SoloNode node = start(disk);
        Permacode client = node.client(ClientOptions.defaults())) {
      Dictionary users = client.create("users", ONE_SHARD.withReplicas(1));
      LocalNodes.await(() -> client.status().nodes().getFirst().checkedSecondsAgo() >= 0);
      users.load(numbered(0, 100));
      String label = disk.list().stream().filter(it -> it.startsWith("member-")).findAny().get();
      disk.delete(label);
      assertThat(users.verify(1).problems()).anyMatch(problem -> problem.contains("node's id"));
      assertThat(disk.list()).contains(label);
      assertThat(users.verify(1).problems()).isEmpty();
    }
  }

  @Test
  void anOnlyCopyIsWrittenAgainFromTheCache() throws IOException {
    try (SoloNode node = start(new LocalDisk(folder));
        Permacode client = node.client(ClientOptions.defaults())) {
      Dictionary users = client.create("users", ONE_SHARD.withReplicas(1));
      long[] codes = users.load(numbered(0, 100)).codes().array();
      String emptied = packs(folder).getFirst();
      Files.write(folder.resolve(emptied), new byte[0]);
      LocalNodes.await(() -> !packs(folder).contains(emptied));
      assertThat(users.verify(1).problems()).isEmpty();
      assertThat(users.at(1).encode(numbered(0, 100)).array()).isEqualTo(codes);
    }
  }

  @Test
  void aShardThatIsBehindLetsGoOfAnAbortedLoad() {
    LocalDisk disk = new CachelessDisk(folder);
    try (SoloNode node = start(disk);
        Permacode client =
            node.client(ClientOptions.defaults().withTimeout(Duration.ofSeconds(4)))) {
      Dictionary users = client.create("users", ONE_SHARD.withReplicas(1));
      users.load(numbered(0, 100));
      users.load(numbered(100, 200));
      List<String> committed = packs(folder);
      Set<String> seen = ConcurrentHashMap.newKeySet();
      node.listener =
          request -> {
            if (Envelope.decode(request).request() instanceof NodeRequest.Rebase
                && seen.addAll(packs(folder))) {
              disk.run(() -> Files.write(folder.resolve(committed.getFirst()), new byte[0]));
              assertThat(users.verify(0).problems()).isNotEmpty();
            }
          };
      assertThatThrownBy(() -> users.load(numbered(200, 300)))
          .isInstanceOf(PermacodeException.class);
      assertThat(seen).hasSize(3);
      LocalNodes.await(() -> packs(folder).equals(committed));
      assertThat(client.status().nodes().getFirst().replicasBehind()).isOne();
    }
  }
}

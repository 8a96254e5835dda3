package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.strings.Strings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Closing a deleted file frees its blocks, which may take a file system seconds. */
class SlowCloseTest {
  private final Random random = new Random(1);
  private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
  private final CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();

  private final class SlowToFree extends LocalDisk {
    private final Set<String> deleted = ConcurrentHashMap.newKeySet();
    private final String kind;

    SlowToFree(Path folder, String kind) {
      super(folder);
      this.kind = kind;
    }

    @Override
    public void delete(String name) {
      deleted.add(name);
      super.delete(name);
    }

    @Override
    public File create(String name) {
      return new ForwardingFile(super.create(name)) {
        @Override
        public void close() {
          if (name.contains(kind) && deleted.stream().anyMatch(name::startsWith)) {
            begun.complete(true);
            mayEnd.join();
          }
          super.close();
        }
      };
    }
  }

  private String longValue() {
    byte[] bytes = new byte[6000];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private Strings longValues(int count) {
    return Strings.of(Stream.generate(this::longValue).limit(count).toList());
  }

  /** One load spills its candidates, and eight are merged. */
  @ParameterizedTest
  @CsvSource({"spool, 1, 3000", ".pack, 8, 1"})
  @Timeout(300)
  void aLoadCommitsWhileADeletedFileIsBeingClosed(
      String kind, int loads, int rows, @TempDir Path folder) {
    SystemScheduler scheduler = new SystemScheduler();
    try (SoloNode node = new SoloNode(folder, 64 << 20, new SlowToFree(folder, kind), scheduler);
        Permacode client = node.client(ClientOptions.defaults())) {
      Dictionary ids =
          client.create("ids", DictionaryOptions.defaults().withReplicas(1).withShards(2));
      try {
        for (int load = 0; load < loads; load++) {
          ids.load(longValues(rows));
        }
        LocalNodes.await(begun::isDone);

        assertThat(scheduler.fork(() -> ids.load(longValues(1)).codes().array()))
            .succeedsWithin(Duration.ofMinutes(1))
            .isEqualTo(new long[] {(long) loads * rows + 1});
      } finally {
        mayEnd.complete(true);
      }
    }
  }
}

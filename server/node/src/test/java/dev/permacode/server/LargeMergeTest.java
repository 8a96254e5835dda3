package dev.permacode.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.StoredFile;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LargeMergeTest {
  private final Random random = new Random(1);
  private final CompletableFuture<Boolean> begun = new CompletableFuture<>();
  private final CompletableFuture<Boolean> mayEnd = new CompletableFuture<>();

  private String longValue() {
    byte[] bytes = new byte[6000];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  /** The ninth pack file is the merge of the first eight. */
  private Disk holdingUpTheFirstMerge(Path folder) {
    AtomicInteger made = new AtomicInteger();
    return new LocalDisk(folder) {
      @Override
      public File createBulk(String name) {
        if (name.contains(StoredFile.SUFFIX) && made.incrementAndGet() == 9) {
          begun.complete(true);
          mayEnd.join();
        }
        return create(name);
      }
    };
  }

  private static long packsOn(Disk disk) {
    return disk.list().stream().filter(name -> name.endsWith(StoredFile.SUFFIX)).count();
  }

  @Test
  @Timeout(300)
  void smallLoadsAreMergedWhileALargeMergeRuns(@TempDir Path folder) {
    Disk disk = holdingUpTheFirstMerge(folder);
    try (SoloNode node = new SoloNode(folder, 256 << 20, disk, new SystemScheduler());
        Permacode client = node.client(ClientOptions.defaults())) {
      Dictionary ids =
          client.create("ids", DictionaryOptions.defaults().withReplicas(1).withShards(2));
      for (int load = 0; load < 8; load++) {
        ids.load(Strings.of(Stream.generate(this::longValue).limit(800).toList()));
      }
      begun.join();
      try {
        for (int load = 0; load < 20; load++) {
          ids.load(Strings.of(List.of("small-" + load)));
        }
        LocalNodes.await(() -> packsOn(disk) < 8 + 8);
      } finally {
        mayEnd.complete(true);
      }

      LocalNodes.await(() -> packsOn(disk) < 1 + 8);
      assertThat(ids.verify(28).problems()).isEmpty();
    }
  }
}

package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.TestCluster;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class CountingMemoryTest extends Workbench {
  private static final int CONTAINER_BYTES = 8192;

  @BeforeEach
  void connect(TestCluster cluster) throws Exception {
    cli = cluster.cli(folder);
  }

  /** Portable Roaring, with one of every eight numbers. */
  private static byte[] denseBitmap(int containers, int which) {
    int headerBytes = 8 + 8 * containers;
    ByteBuffer file =
        ByteBuffer.allocate(12 + headerBytes + CONTAINER_BYTES * containers)
            .order(ByteOrder.LITTLE_ENDIAN);
    file.putLong(1).putInt(0).putInt(12346).putInt(containers);
    IntStream.range(0, containers).forEach(key -> file.putInt(key | (CONTAINER_BYTES - 1) << 16));
    IntStream.range(0, containers).forEach(key -> file.putInt(headerBytes + CONTAINER_BYTES * key));
    Arrays.fill(file.array(), file.position(), file.limit(), (byte) (2 << which));
    return file.array();
  }

  @Test
  void aCountNeedsLittleMoreThanItsUnion() throws Exception {
    int containers = 5000;
    Files.createDirectory(folder.resolve("days"));
    for (int day = 0; day < 3; day++) {
      Files.write(folder.resolve("days/" + day + ".roaring"), denseBitmap(containers, day % 2));
    }
    assertThat(cli.run("count", "days", "--memory", "96m").succeeded().out())
        .isEqualTo(2L * CONTAINER_BYTES * containers + "\n");
  }
}

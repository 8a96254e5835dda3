package dev.permacode.store.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.store.LocalFile;
import dev.permacode.store.SwapFile;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.HttpProxy;
import dev.permacode.testkit.Minio;
import java.net.URI;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** Compare-and-set in a bucket, and a race that a folder runs too. */
final class SwapTest {
  private static final int WRITERS = 6;
  private static final int SWAPS_EACH = 20;

  private static SwapFile fileIn(String bucket, URI endpoint) {
    return new S3Store(() -> S3Client.builder().endpointOverride(endpoint))
        .at("s3://" + bucket + "/witness/record")
        .asSwapFile();
  }

  private static byte[] fresh() {
    return UUID.randomUUID().toString().getBytes(UTF_8);
  }

  @Test
  void noRevisionInAFolderIsReplacedTwice(@TempDir Path folder) throws Exception {
    race(new LocalFile(folder.resolve("record")).asSwapFile());
  }

  @Test
  void noRevisionInABucketIsReplacedTwice() throws Exception {
    race(fileIn(Minio.shared().newBucket(), Minio.shared().endpoint()));
  }

  private static void race(SwapFile file) throws Exception {
    Callable<List<Optional<String>>> writer =
        () -> {
          List<Optional<String>> replaced = new ArrayList<>();
          for (int unknown = 0; replaced.size() < SWAPS_EACH; ) {
            try {
              Optional<String> tag = file.read().map(SwapFile.Revision::tag);
              file.swap(tag, fresh()).ifPresent(_ -> replaced.add(tag));
            } catch (FileSystemException e) {
              // MinIO hangs up after a refusal, and every retry may meet such a connection.
              assertThat(e).hasMessageContaining("no answer came");
              assertThat(++unknown).isLessThan(SWAPS_EACH);
            }
          }
          return replaced;
        };
    List<Optional<String>> replaced = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<List<Optional<String>>> each :
          threads.invokeAll(Collections.nCopies(WRITERS, writer))) {
        replaced.addAll(each.get());
      }
    }
    assertThat(replaced).hasSize(WRITERS * SWAPS_EACH).doesNotHaveDuplicates();
  }

  @Test
  void aSwapIsOneRequestAndTheProbeLeavesNothing() throws Exception {
    String bucket = Minio.shared().newBucket();
    try (HttpProxy proxy = new HttpProxy(Minio.shared().endpoint())) {
      SwapFile file = fileIn(bucket, proxy.endpoint());
      Optional<String> first = file.swap(Optional.empty(), fresh());
      int before = proxy.requests().size();

      assertThat(file.swap(first, fresh())).isPresent();

      assertThat(proxy.requests()).hasSize(before + 1);
    }
    assertThat(Minio.shared().curl(bucket + "?list-type=2")).containsOnlyOnce("<Key>");
  }

  @Test
  void aStoreSaysTrulyWhetherASwapPassesAMissingObject() throws Exception {
    String bucket = Minio.shared().newBucket();
    SwapFile file = fileIn(bucket, Minio.shared().endpoint());
    Optional<String> first = file.swap(Optional.empty(), fresh());
    Minio.shared().curl(bucket + "/witness/record", "-XDELETE");

    assertThat(file.swap(first, fresh()).isPresent()).isEqualTo(file.swapsIntoAGap());
  }

  @Test
  void aStoreThatIgnoresTheConditionsIsRefused() throws Exception {
    try (HttpProxy proxy = new HttpProxy(Minio.shared().endpoint())) {
      proxy.follow(
          _ -> "HTTP/1.1 200 OK\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n".getBytes(UTF_8));
      SwapFile file = fileIn("lax", proxy.endpoint());

      assertThatThrownBy(() -> file.swap(Optional.empty(), fresh()))
          .hasMessageContaining("ignores If-Match");
      assertThat(proxy.requests()).noneMatch(line -> line.contains("/record"));
    }
  }

  @Test
  void aVersionedBucketKeepsOnlyTheNewestRevision() throws Exception {
    Minio minio = Minio.shared();
    String bucket = minio.newBucket();
    minio.keepVersionsIn(bucket);
    SwapFile file = fileIn(bucket, minio.endpoint());
    Optional<String> tag = Optional.empty();
    for (int swaps = 0; swaps < 4; swaps++) {
      tag = file.swap(tag, fresh());
    }

    Cli.waitUntil(() -> minio.curl(bucket + "?versions=").split("<Key>", -1).length == 2);
    assertThat(file.read().map(SwapFile.Revision::tag)).isEqualTo(tag);
  }
}

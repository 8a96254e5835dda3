package dev.permacode.store.s3;

import static dev.permacode.store.Audience.EVERYONE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.permacode.store.FileReplacedException;
import dev.permacode.store.Location;
import dev.permacode.testkit.HttpProxy;
import dev.permacode.testkit.HttpProxy.Request;
import dev.permacode.testkit.HttpProxy.Rule;
import dev.permacode.testkit.Minio;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.services.s3.S3Client;

/** Where S3, or the way to it, is unlike a folder. */
final class S3TrapsTest {
  private static final String COMPLETION = "POST .*uploadId=.*";
  private static final byte[] NO_ANSWER = {};

  private Minio minio;
  private HttpProxy proxy;
  private String bucket;
  private Location top;
  private Location file;
  private Location draft;

  @BeforeEach
  void connect() throws Exception {
    minio = Minio.shared();
    System.setProperty("aws.maxAttempts", "5");
    proxy = new HttpProxy(minio.endpoint());
    bucket = minio.newBucket();
    top = through(proxy.endpoint());
    file = top.resolve("out/a");
    draft = top.resolve("drafts/1");
  }

  private Location through(URI endpoint) {
    return new S3Store(() -> S3Client.builder().endpointOverride(endpoint)).at("s3://" + bucket);
  }

  @AfterEach
  void close() throws IOException {
    if (proxy != null) {
      proxy.close();
    }
  }

  @Test
  void aListingGoesOnPastItsFirstPage() throws Exception {
    minio.curl(bucket + "/in/[1-501].csv", "-XPUT", "--parallel");
    minio.curl(bucket + "/in/[1-501]/a.csv", "-XPUT", "--parallel");
    assertThat(top.resolve("in").list("")).hasSize(1002);
    assertThat(proxy.requests()).hasSize(2);
    // These lie beyond what is worth listing for so few.
    assertThat(top.resolve("in").statuses(Set.of("99", "99.csv", "99.x"))).hasSize(2);

    proxy.follow(request -> edited(request, "NextContinuationToken", "SomethingElseEntirely"));
    assertThatThrownBy(() -> top.resolve("in").list("")).hasMessageContaining("cut short");
  }

  @Test
  void aFoldersMarkerIsNoFile() throws Exception {
    minio.curl(bucket + "/in/", "-XPUT");
    minio.curl(bucket + "/in/empty/", "-XPUT");
    put("in/a.csv");
    assertThat(top.resolve("in").list("").keySet()).containsExactly("a.csv", "empty");
    assertThat(top.resolve("in/empty").isFolder()).isTrue();
    assertThat(top.resolve("in/empty").list("")).isEmpty();
  }

  /** MinIO takes no such keys, and S3 does. */
  @Test
  void aKeyThatNoPathCanNameIsRefusedAndNotPassedOver() throws Exception {
    put("in/zz/a.csv");
    put("in/yy");
    proxy.follow(request -> edited(request, "in/zz/", "in/../"));
    assertThatThrownBy(() -> top.resolve("in").list("")).hasMessageContaining("in/../: a key with");
    proxy.follow(request -> edited(request, "in/zz/", "in/yy/"));
    assertThatThrownBy(() -> top.resolve("in").list("")).hasMessageContaining("file and a folder");
  }

  @Test
  void anObjectThatIsReplacedBetweenTwoReadsGivesNoMixedBytes() throws Exception {
    write(random(1 << 20, 1));
    Location.Status seen = file.status();
    try (InputStream in = Channels.newInputStream(file.open(seen))) {
      assertThat(in.readNBytes(10)).hasSize(10);
      write(random(1 << 20, 2));
      assertThatThrownBy(in::readAllBytes).isInstanceOf(FileReplacedException.class);
    }
  }

  @Test
  void norDoesItInAStoreThatIgnoresIfMatch() throws Exception {
    write(random(1 << 20, 1));
    Location.Status seen = file.status();
    proxy.follow(request -> edited(request, seen.version(), "x".repeat(seen.version().length())));
    assertThatThrownBy(Channels.newInputStream(file.open(seen))::read)
        .isInstanceOf(FileReplacedException.class);
  }

  @Test
  void aConnectionThatClosesEarlyIsNotTheEndOfTheFile() throws Exception {
    byte[] bytes = random(5 << 20, 1);
    write(bytes);
    fail(3, "GET .*", request -> Arrays.copyOf(request.forward(), 100_000));
    assertHas(bytes);
    // With no length, nothing below this store's own count can notice.
    fail(3, "GET .*", request -> Arrays.copyOf(edited(request, "Content-Length", "X"), 100_000));
    assertHas(bytes);
  }

  @Test
  void anAnswerMayBeCutAnywhere() throws Exception {
    Random random = new Random(1);
    AtomicInteger requests = new AtomicInteger();
    proxy.follow(
        request -> {
          byte[] answer = request.forward();
          boolean cut = requests.incrementAndGet() % 2 == 0;
          return cut ? Arrays.copyOf(answer, random.nextInt(answer.length)) : answer;
        });
    for (int round = 1; round <= 12; round++) {
      write(random(round, round));
      assertThat(top.resolve("out").list("").get("a")).isEqualTo(file.status());
      assertHas(random(round, round));
    }
  }

  @Test
  void aCompletionThatAnswers200MayHaveFailed() throws Exception {
    for (byte[] answer :
        List.of(
            HttpProxy.error(200, "InternalError"),
            HttpProxy.error(200, "SlowDown"),
            HttpProxy.answer(200, "  "),
            HttpProxy.answer(200, ""),
            HttpProxy.error(400, "InvalidPart"))) {
      byte[] bytes = random(answer.length, 1);
      fail(2, COMPLETION, _ -> answer);
      write(bytes);
      assertHas(bytes);
    }
  }

  @Test
  void aConflictMeansTryAgainAndSoDoesSlowDown() throws Exception {
    fail(2, "PUT .*", _ -> HttpProxy.error(409, "ConditionalRequestConflict"));
    assertThat(top.resolve("log/1").create(EVERYONE, new byte[1])).isTrue();
    fail(4, "PUT .*", _ -> HttpProxy.error(503, "SlowDown"));
    assertThat(top.resolve("log/2").create(EVERYONE, new byte[1])).isTrue();
    assertThat(top.resolve("log").names()).containsExactly("1", "2");
  }

  @Test
  void aStoreThatIgnoresIfNoneMatchIsRefusedAndNothingIsOverwritten() throws Exception {
    put("log/1");
    proxy.follow(
        request -> {
          byte[] answer = request.forward();
          boolean refused = new String(answer, ISO_8859_1).startsWith("HTTP/1.1 412");
          return refused ? HttpProxy.answer(200, "") : answer;
        });
    assertThat(top.resolve("log/1").create(EVERYONE, new byte[1])).isFalse();
    assertThatThrownBy(() -> top.resolve("log/2").create(EVERYONE, new byte[1]))
        .hasMessageContaining("ignores If-None-Match");
    assertThat(top.resolve("log").names()).containsExactly("1");
    assertThatThrownBy(() -> top.resolve("log/3").create(EVERYONE, new byte[1 << 20]))
        .hasMessageContaining("ignores If-None-Match");
    assertThat(top.resolve("log").names()).containsExactly("1");
  }

  @Test
  void aGatewayThatLooksAndThenWritesIsNotSafeToShare() throws Exception {
    CountDownLatch haveLooked = new CountDownLatch(2);
    proxy.follow(
        request -> {
          if (!request.line().startsWith("PUT")) {
            return request.forward();
          }
          haveLooked.countDown();
          haveLooked.await();
          var _ = request.forward();
          return HttpProxy.answer(200, "");
        });
    assertThat(top.resolve("log").isSafeToShare()).isFalse();
    proxy.follow(Request::forward);
    assertThat(top.resolve("log").isSafeToShare()).isTrue();
    assertThat(top.resolve("log").names()).isEmpty();
  }

  @Test
  void aListingWithNoEtagIsRefusedForThat() throws Exception {
    put("in/a.csv");
    proxy.follow(request -> edited(request, "ETag>", "Etch>"));
    assertThatThrownBy(() -> top.resolve("in").list(""))
        .hasMessageContainingAll("in/a.csv", "no ETag");
  }

  @Test
  void keysThatHaveExpiredAreNamedThoughAHeadHasNoBody() {
    proxy.follow(
        request ->
            request.line().startsWith("HEAD")
                ? HttpProxy.answer(400, "")
                : HttpProxy.error(400, "ExpiredToken"));
    assertThatThrownBy(file::status).hasMessageContaining("refuses these keys (ExpiredToken)");
  }

  @Test
  void noFailureQuotesTheKeys() {
    BiFunction<String, String, Location> withKeys =
        (id, token) ->
            new S3Store(
                    () ->
                        S3Client.builder()
                            .endpointOverride(proxy.endpoint())
                            .credentialsProvider(
                                () -> AwsSessionCredentials.create(id, "x", token)))
                .at("s3://" + bucket + "/a");
    proxy.follow(
        _ ->
            HttpProxy.answer(
                400, "<Error><Code>Odd</Code><Message>Not whole-HUSH</Message></Error>"));
    for (Location secret :
        List.of(
            withKeys.apply("id", "wrapped-HUSH\nrest-HUSH"),
            withKeys.apply("wrapped-HUSH\nrest-HUSH", "token"),
            withKeys.apply("id", "whole-HUSH"))) {
      StringWriter trace = new StringWriter();
      catchThrowableOfType(IOException.class, secret::open).printStackTrace(new PrintWriter(trace));
      assertThat(trace.toString()).contains("***").doesNotContain("HUSH");
    }
  }

  @Test
  void anObjectThatTheStoreUnpacksIsRefusedAtOnceForThat() {
    proxy.follow(
        _ ->
            "HTTP/1.1 200 OK\r\nETag: W/\"1\"\r\nConnection: close\r\n\r\nuser\n"
                .getBytes(ISO_8859_1));
    assertThatThrownBy(file::open).hasMessageContaining("Content-Encoding");
    assertThat(proxy.requests()).hasSize(1);
  }

  /** With no proxy, which would read all of it where the store hangs up. */
  @Test
  void aLargeFileMayBeTheFirstThatIsCreatedAndIsCreatedOnce() throws Exception {
    Location direct = through(minio.endpoint()).resolve("out/a");
    byte[] bytes = random(15 << 20, 1);
    assertThat(direct.create(EVERYONE, bytes)).isTrue();
    assertThat(direct.create(EVERYONE, random(15 << 20, 2))).isFalse();
    assertHas(bytes);
    assertThat(top.resolve("out").names()).containsExactly("a");
  }

  @Test
  void aRequestWhoseAnswerIsLostMeetsItsOwnWork() throws Exception {
    Rule lose =
        request -> {
          request.forward();
          return NO_ANSWER;
        };
    byte[] bytes = random(9 << 20, 1);
    for (String lost : List.of(COMPLETION, "PUT .*partNumber.*", "PUT .*drafts.*", "DELETE .*")) {
      file.delete();
      fail(2, lost, lose);
      write(bytes);
      assertHas(bytes);
      assertThat(draft.status()).isNull();
    }
    file.delete();
    fail(1, "PUT .*", lose);
    var _ = file.create(EVERYONE, new byte[] {7});
    assertHas(new byte[] {7});
  }

  /** As when a publisher stalls, or is killed, between the completion and deleting the ticket. */
  @Test
  void aCompletedUploadCannotBePublishedAgain() throws Exception {
    file.draft(draft, EVERYONE, true, out -> out.write(1));
    Ticket ticket = Ticket.read((S3Location) draft);
    file.publish(draft);

    write(new byte[] {2});
    ticket.write((S3Location) draft);
    file.publish(draft);
    assertHas(new byte[] {2});

    file.delete();
    ticket.write((S3Location) draft);
    file.publish(draft);
    assertThat(file.status()).isNull();
    assertThat(proxy.requests()).filteredOn(line -> line.matches(COMPLETION)).hasSize(4);
  }

  /** It asks by id: MinIO goes on listing an aborted upload if a part was on its way. */
  @Test
  void aLargeDraftCanBeDiscardedWhileItIsWritten() throws Exception {
    S3Location ticket = (S3Location) draft;
    StringBuilder upload = new StringBuilder();
    file.draft(
        draft,
        EVERYONE,
        true,
        out -> {
          out.write(new byte[9 << 20]);
          upload.append(Ticket.read(ticket).upload());
          assertThat(ticket.bucket.hasUpload("out/a", upload.toString())).isTrue();
          draft.discard();
          out.write(new byte[20 << 20]);
        });
    assertThat(draft.status()).isNull();
    assertThat(ticket.bucket.hasUpload("out/a", upload.toString())).isFalse();
  }

  @Test
  void orJustBeforeItsTicketIsWrittenAgain() throws Exception {
    Location direct = through(minio.endpoint()).resolve("drafts/1");
    proxy.follow(
        request -> {
          if (request.line().matches("PUT .*drafts.*") && direct.status() != null) {
            direct.discard();
          }
          return request.forward();
        });
    file.draft(draft, EVERYONE, true, out -> out.write(new byte[9 << 20]));
    assertThat(draft.status()).isNull();
  }

  @Test
  void aCopyOfAFolderCannotDiscardTheOriginalsUploads() throws Exception {
    file.draft(draft, EVERYONE, true, out -> out.write(1));
    minio.curl(bucket + "/copy/1", "-XPUT", "-H", "x-amz-copy-source: " + bucket + "/drafts/1");
    top.resolve("copy/1").discard();
    file.publish(draft);
    assertHas(new byte[] {1});
  }

  @Test
  void olderStoresGetNoTrailersAndNoChunks() throws Exception {
    proxy.follow(
        request ->
            request.head().matches("(?is).*(checksum|trailer|chunked|streaming|expect:).*")
                ? HttpProxy.error(400, "InvalidArgument")
                : request.forward());
    assertThat(file.create(EVERYONE, new byte[1])).isTrue();
    write(random(9 << 20, 1));
    assertHas(random(9 << 20, 1));
  }

  @Test
  void aHostNeedsNoNameForEachBucket() throws Exception {
    put("a");
    Location named = through(URI.create("http://localhost:" + proxy.endpoint().getPort()));
    assertThat(named.names()).containsExactly("a");
  }

  @Test
  void deniedMayMeanAbsent() throws Exception {
    put("secret");
    put("in/a.csv");
    proxy.follow(
        request ->
            request.line().contains("list-type") ? request.forward() : HttpProxy.answer(403, ""));
    assertThat(top.resolve("secre").status()).isNull();
    assertThatThrownBy(top.resolve("secre")::open).isInstanceOf(NoSuchFileException.class);
    assertThat(top.resolve("in").isFolder()).isTrue();
    assertThatThrownBy(top.resolve("secret")::status).isInstanceOf(AccessDeniedException.class);
    assertThatThrownBy(top.resolve("secret")::open).isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void expiredKeysAndAMissingBucketAreNeitherAbsenceNorDenial() throws Exception {
    Location elsewhere = new S3Store().at("s3://no-such-bucket/a");
    assertThatThrownBy(elsewhere::status).hasMessageContaining("no such bucket");
    assertThatThrownBy(elsewhere::open).hasMessageContaining("no such bucket");
    proxy.follow(_ -> HttpProxy.error(400, "ExpiredToken"));
    assertThatThrownBy(top::names).hasMessageContaining("refuses these keys (ExpiredToken)");
  }

  @Test
  void aBalancers404IsNotAbsence() throws Exception {
    Rule balancer = _ -> HttpProxy.answer(404, "404 page not found");
    fail(2, COMPLETION, balancer);
    write(new byte[] {1});
    fail(2, "GET .*", balancer);
    assertHas(new byte[] {1});
    Location.Status seen = file.status();
    fail(2, "HEAD .*", _ -> HttpProxy.answer(404, ""));
    assertThat(file.status()).isNotNull().isEqualTo(seen);

    proxy.follow(balancer);
    assertThatThrownBy(file::delete).hasMessageContaining("404");
    fail(2, "DELETE .*", balancer);
    file.delete();
    assertThat(file.status()).isNull();
    fail(2, "HEAD .*", _ -> HttpProxy.answer(404, ""));
    assertThat(file.status()).isNull();
  }

  @Test
  void anyRequestOutlivesACutStatusLine() throws Exception {
    for (String method : List.of("HEAD", "GET", "PUT", "POST", "DELETE")) {
      AtomicInteger length = new AtomicInteger(6);
      fail(3, method + " .*", request -> Arrays.copyOf(request.forward(), length.addAndGet(2)));
      assertThat(file.status()).isNull();
      write(new byte[] {1});
      assertHas(new byte[] {1});
      file.delete();
    }
  }

  @Test
  void keysThatCannotBeRenewedFailAsTheStoreWould() {
    AwsCredentialsProvider failing =
        () -> {
          throw new IllegalStateException("Failed to refresh");
        };
    S3Store store =
        new S3Store(
            () ->
                S3Client.builder().endpointOverride(proxy.endpoint()).credentialsProvider(failing));
    assertThatThrownBy(store.at("s3://" + bucket)::names)
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Failed to refresh");
  }

  @Test
  void aFolderThatMayNotBeListedIsNotAbsent() throws Exception {
    put("in/a.csv");
    fail(9, "GET .*", _ -> HttpProxy.error(403, "AccessDenied"));
    assertThatThrownBy(top.resolve("in")::isFolder).isInstanceOf(AccessDeniedException.class);
  }

  @Test
  void aDenialKeepsTheStoresReason() {
    proxy.follow(_ -> HttpProxy.error(403, "AccessDenied"));
    assertThatThrownBy(top::names)
        .isInstanceOf(AccessDeniedException.class)
        .hasMessageContaining("Made up");
  }

  @Test
  void everyWriteHasTheDigestThatObjectLockAsksFor() throws Exception {
    proxy.follow(
        request ->
            request.line().startsWith("PUT") && !request.head().matches("(?is).*content-md5:.*")
                ? HttpProxy.error(400, "InvalidRequest")
                : request.forward());
    assertThat(file.create(EVERYONE, new byte[1])).isTrue();
    write(random(9 << 20, 1));
    assertHas(random(9 << 20, 1));
  }

  /** The next so many requests that match follow that rule. */
  private void fail(int times, String line, Rule rule) {
    AtomicInteger left = new AtomicInteger(times);
    proxy.follow(
        request ->
            request.line().matches(line) && left.getAndDecrement() > 0
                ? rule.answer(request)
                : request.forward());
  }

  private static byte[] edited(Request request, String old, String text) throws IOException {
    return new String(request.forward(), ISO_8859_1).replace(old, text).getBytes(ISO_8859_1);
  }

  private void put(String key) throws Exception {
    minio.curl(bucket + "/" + key.replace("=", "%3D"), "-XPUT", "-dx");
  }

  private void write(byte[] bytes) throws IOException {
    file.draft(draft, EVERYONE, true, out -> out.write(bytes));
    file.publish(draft);
  }

  private void assertHas(byte[] bytes) throws IOException {
    try (InputStream in = Channels.newInputStream(file.open())) {
      assertThat(Arrays.mismatch(in.readAllBytes(), bytes)).isEqualTo(-1);
    }
  }

  private static byte[] random(int size, int seed) {
    byte[] bytes = new byte[size];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  @Test
  void aFileThatIsPurgedLeavesAVersionedBucketNothingToList() throws Exception {
    minio.keepVersionsIn(bucket);
    put("out/a");
    put("out/ab");

    file.purge();

    assertThat(minio.curl(bucket + "?versions="))
        .contains("<Key>out/ab<")
        .doesNotContain("<Key>out/a<");
  }
}

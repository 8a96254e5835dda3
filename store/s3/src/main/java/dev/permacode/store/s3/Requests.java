package dev.permacode.store.s3;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The SDK's client: how it is set up, what it tries again, and what its failures tell a user. */
final class Requests {
  /** With the pauses below, they outlast about 15 seconds of trouble. */
  private static final int ATTEMPTS = 10;

  private static final BackoffStrategy PAUSES =
      BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(5));

  /** A write to a socket has no time limit of its own. */
  private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(3);

  /** A completion may answer 200 and then the first, and MinIO is slow to see a new part. */
  private static final Set<String> PASSING = Set.of("InternalError", "SlowDown", "InvalidPart");

  private final Supplier<S3ClientBuilder> settings;
  private @Nullable S3Client client;

  Requests(Supplier<S3ClientBuilder> settings) {
    this.settings = settings;
  }

  /** Failures are told as being about {@code subject}. */
  <R> R send(Object subject, Function<S3Client, R> request) throws IOException {
    try {
      return request.apply(client());
    } catch (AbortedException e) {
      throw new InterruptedIOException("Interrupted");
    } catch (RuntimeException e) {
      // Not only the SDK's own: a provider of keys throws what it likes.
      FileSystemException failure =
          e instanceof S3Exception refusal && isDenial(refusal)
              ? new AccessDeniedException(subject.toString(), null, whyDenied(refusal))
              : new FileSystemException(subject.toString(), null, reason(e));
      // Callers go by a refusal's code. A stack trace would show any cause's own words.
      if (e instanceof S3Exception refusal) {
        failure.initCause(withoutWords(refusal));
      }
      throw failure;
    }
  }

  private static Throwable withoutWords(S3Exception refusal) {
    AwsErrorDetails details = refusal.awsErrorDetails();
    return refusal.toBuilder()
        .message("")
        .awsErrorDetails(details == null ? null : details.toBuilder().errorMessage("").build())
        .build();
  }

  /** Wrong or expired keys are no denial: callers pass over what they may not see. */
  private static boolean isDenial(S3Exception e) {
    return e.statusCode() == 403 && Set.of("", "AccessDenied").contains(codeOf(e));
  }

  /** The missing right may be another service's, such as that to a key in KMS. */
  private static @Nullable String whyDenied(S3Exception e) {
    return codeOf(e).isEmpty() || wordsOf(e).equals("Access Denied") ? null : wordsOf(e);
  }

  private static String wordsOf(RuntimeException failure) {
    String words = failure instanceof SdkException e ? e.rawMessage() : failure.getMessage();
    return SentKeys.withoutSecrets(String.valueOf(words)).replaceFirst("\\.$", "");
  }

  /** Empty if the answer had no body. */
  static String codeOf(S3Exception e) {
    return e.awsErrorDetails() == null ? "" : Objects.toString(e.awsErrorDetails().errorCode(), "");
  }

  private static String reason(RuntimeException failure) {
    String said = wordsOf(failure);
    if (failure instanceof S3Exception e && e.awsErrorDetails() != null) {
      var region = e.awsErrorDetails().sdkHttpResponse().firstMatchingHeader("x-amz-bucket-region");
      return switch (codeOf(e)) {
        case "NoSuchBucket" -> "there is no such bucket";
        case "InvalidAccessKeyId", "SignatureDoesNotMatch", "InvalidToken", "ExpiredToken" ->
            "the store refuses these keys (%s). Check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN, or AWS_PROFILE"
                .formatted(codeOf(e));
        case String _ when region.isPresent() && (e.statusCode() == 301 || e.statusCode() == 400) ->
            "the store answered %d. Check that AWS_REGION is the bucket's, %s"
                .formatted(e.statusCode(), region.get());
        case String code ->
            "the store answered %d %s: %s".formatted(e.statusCode(), code, said.strip());
      };
    } else if (said.startsWith("Unable to load region")) {
      return "no region is set. Set AWS_REGION, to us-east-1 if the store has none";
    } else if (said.startsWith("Unable to load credentials")) {
      return "no keys were found. Set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE";
    } else if (!(failure instanceof SdkException)) {
      return "no request could be made (%s). Check the AWS settings, and that AWS_SESSION_TOKEN and the keys have no line break"
          .formatted(said);
    }
    return "no answer came from the store (%s). Check the network, and AWS_ENDPOINT_URL"
        .formatted(said);
  }

  private synchronized S3Client client() {
    if (client == null) {
      // Java keeps only five idle connections to a host.
      System.getProperties().putIfAbsent("http.maxConnections", "256");
      client =
          settings
              .get()
              .httpClientBuilder(new Connections.Builder())
              .endpointProvider(bucketInPathAtOwnEndpoints())
              // Older compatible stores refuse the SDK's trailing checksums, and its chunks.
              .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
              .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
              .serviceConfiguration(
                  s3 -> s3.chunkedEncodingEnabled(false).expectContinueEnabled(false))
              .overrideConfiguration(
                  calls ->
                      calls
                          .retryStrategy(retries())
                          .addExecutionInterceptor(new WholeAnswers())
                          .addExecutionInterceptor(new SentKeys())
                          .apiCallAttemptTimeout(LONGEST_ATTEMPT))
              .build();
    }
    return client;
  }

  /** As the AWS command does. Few such hosts have a name for each bucket. */
  private static S3EndpointProvider bucketInPathAtOwnEndpoints() {
    S3EndpointProvider usual = S3EndpointProvider.defaultProvider();
    return asked ->
        usual.resolveEndpoint(
            asked.endpoint() == null ? asked : asked.toBuilder().forcePathStyle(true).build());
  }

  private static RetryStrategy retries() {
    return AwsRetryStrategy.standardRetryStrategy().toBuilder()
        .maxAttempts(SdkSystemSetting.AWS_MAX_ATTEMPTS.getIntegerValue().orElse(ATTEMPTS))
        .backoffStrategy(PAUSES)
        .throttlingBackoffStrategy(PAUSES)
        // It would fail a long load at once, after a bad few seconds.
        .circuitBreakerEnabled(false)
        .retryOnException(e -> e instanceof S3Exception s3 && isPassing(s3))
        // An answer that was cut fails to parse, in many ways.
        .retryOnException(e -> e instanceof SdkClientException && !(e instanceof AbortedException))
        .build();
  }

  /** 409 says that a rival's write is under way, not that it has won. Under 200 is a cut line. */
  private static boolean isPassing(S3Exception e) {
    return e.statusCode() == 409 || e.statusCode() < 200 || PASSING.contains(codeOf(e));
  }
}

package dev.permacode.iceberg.io;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.permacode.core.PermacodeException;
import dev.permacode.store.s3.S3Store;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** How a table's files are reached in S3. What is null is left to the AWS SDK's own settings. */
record S3Access(@Nullable String endpoint, @Nullable String region, @Nullable AwsCredentials keys) {
  /** To pass over these would write files under another identity, or with less protection. */
  private static final List<String> UNSUPPORTED =
      List.of(
          "s3.sse.type",
          "s3.server-side-encryption",
          "client.assume-role.arn",
          "client.role-arn",
          "s3.role-arn",
          "client.profile-name",
          "s3.profile-name",
          "client.credentials-provider");

  /** Vended keys change with each load of a table, so old clients must be let go. */
  private static final LoadingCache<S3Access, S3Store> STORES =
      Caffeine.newBuilder().maximumSize(16).build(access -> new S3Store(access::client));

  /** Each client would otherwise keep threads of its own for its time limits, for ever. */
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().name("s3-timer").factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  /** Reads Iceberg's names for the settings, and pyiceberg's. Those that were vended come first. */
  static S3Access of(Map<String, String> settings, Map<String, String> vended) {
    Map<String, String> all = new HashMap<>(settings);
    all.putAll(vended);
    for (String key : UNSUPPORTED) {
      if (!all.getOrDefault(key, "none").equalsIgnoreCase("none")) {
        throw PermacodeException.invalid(
            ("The catalog's setting %s is not supported. Choose a role or a profile with"
                    + " AWS_PROFILE, and encryption with the bucket's default.")
                .formatted(key));
      }
    }
    LocationFileIO.refusePasswordIn(
        all.getOrDefault("s3.endpoint", ""), "The catalog's s3.endpoint");
    // The three parts of a key are taken from one place, or an old token could join a new key.
    AwsCredentials keys =
        Stream.<@Nullable AwsCredentials>of(
                keysIn(vended, "s3."), keysIn(settings, "s3."), keysIn(settings, "client."))
            .filter(found -> found != null)
            .findFirst()
            .orElse(null);
    return new S3Access(
        all.get("s3.endpoint"), all.getOrDefault("s3.region", all.get("client.region")), keys);
  }

  private static @Nullable AwsCredentials keysIn(Map<String, String> settings, String prefix) {
    String id = settings.getOrDefault(prefix + "access-key-id", "");
    String secret = settings.getOrDefault(prefix + "secret-access-key", "");
    String token = settings.getOrDefault(prefix + "session-token", "");
    if (id.isBlank() != secret.isBlank()) {
      throw PermacodeException.invalid(
          "The catalog's settings need both of %1$saccess-key-id and %1$ssecret-access-key, or neither."
              .formatted(prefix));
    } else if (id.isBlank()) {
      return null;
    }
    return token.isBlank()
        ? AwsBasicCredentials.create(id, secret)
        : AwsSessionCredentials.create(id, secret, token);
  }

  S3Store store() {
    return STORES.get(this);
  }

  private S3ClientBuilder client() {
    S3ClientBuilder client = S3Client.builder();
    if (endpoint != null) {
      client.endpointOverride(URI.create(endpoint));
    }
    if (region != null) {
      client.region(Region.of(region));
    }
    if (keys != null) {
      client.credentialsProvider(StaticCredentialsProvider.create(keys));
    }
    // A plugin, because the store replaces any overrides that the builder has.
    return client.addPlugin(
        built -> built.overrideConfiguration(calls -> calls.scheduledExecutorService(TIMER)));
  }

  @Override
  public String toString() {
    return "S3Access";
  }
}

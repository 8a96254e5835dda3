package dev.permacode.store.s3;

import dev.permacode.core.PermacodeException;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** S3, or a store that is compatible with it. */
public final class S3Store implements Locations.Buckets {
  private static final Pattern URL = Pattern.compile("(?s)s3://([\\w.-]+)(/.*|)");

  /** Only {@link TrainingStore} changes them. */
  static volatile Supplier<S3ClientBuilder> usualSettings = S3Client::builder;

  private final Requests requests;
  private final Map<String, Bucket> buckets = new ConcurrentHashMap<>();

  /** Set up by the AWS SDK's usual variables and files. */
  public S3Store() {
    this(() -> usualSettings.get());
  }

  public S3Store(Supplier<S3ClientBuilder> settings) {
    requests = new Requests(settings);
  }

  @Override
  public void warmUp() throws IOException {
    try (TrainingStore store = new TrainingStore()) {
      WarmUp.runIn(new S3Store(store::settings).at("s3://warm-up/folder"));
    }
  }

  /** The key is taken as it is written: nothing in it is decoded. */
  @Override
  public Location at(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.matches()) {
      throw PermacodeException.invalid(url + " names no bucket. Write s3://BUCKET/PREFIX.");
    }
    Bucket bucket = buckets.computeIfAbsent(parts.group(1), name -> new Bucket(name, requests));
    return new S3Location(bucket, "").resolve(parts.group(2));
  }
}

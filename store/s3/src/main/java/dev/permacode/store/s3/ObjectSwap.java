package dev.permacode.store.s3;

import dev.permacode.store.LocalFile;
import dev.permacode.store.SwapFile;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Compare-and-set on one object, by {@code If-Match}. A tag is the ETag and, in a versioned bucket,
 * the id of the version, which is deleted once it has been replaced.
 */
record ObjectSwap(S3Location file) implements SwapFile {
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;
  private static final String NO_OBJECTS_ETAG = "\"00000000000000000000000000000000\"";

  private static String tagOf(String etag, @Nullable String version) {
    return version == null || version.equals("null") ? etag : etag + " " + version;
  }

  @Override
  public Optional<Revision> read() throws IOException {
    Bucket bucket = file.bucket;
    try {
      return Optional.ofNullable(
              bucket.send(
                  file.key,
                  Bucket::isAbsent,
                  s3 -> s3.getObjectAsBytes(it -> it.bucket(bucket.name).key(file.key))))
          .map(
              it ->
                  new Revision(
                      it.asByteArrayUnsafe(),
                      tagOf(it.response().eTag(), it.response().versionId())));
    } catch (AccessDeniedException e) {
      file.requireAbsent(e);
      return Optional.empty();
    }
  }

  @Override
  public Optional<String> swap(Optional<String> tag, byte[] bytes) throws IOException {
    probe();
    List<String> old = tag.map(it -> List.of(it.split(" ", 2))).orElse(List.of());
    Optional<String> next = put(file.key, old.stream().findFirst(), bytes);
    if (next.isPresent() && old.size() > 1) {
      // A bucket may forbid it, and nothing waits for it.
      var _ = Transfer.start(() -> deleteVersion(old.get(1)));
    }
    return next;
  }

  private boolean deleteVersion(String version) throws IOException {
    Bucket bucket = file.bucket;
    return bucket.send(
            file.key,
            Bucket::isAbsent,
            s3 -> s3.deleteObject(it -> it.bucket(bucket.name).key(file.key).versionId(version)))
        != null;
  }

  private Optional<String> put(String key, Optional<String> etag, byte[] bytes) throws IOException {
    PutObjectRequest.Builder request = file.bucket.putOf(key, bytes);
    etag.ifPresentOrElse(request::ifMatch, () -> request.ifNoneMatch("*"));
    return Optional.ofNullable(
            file.bucket.send(
                key,
                ObjectSwap::isUnmet,
                s3 -> s3.putObject(request.build(), Bucket.body(bytes, bytes.length))))
        .map(it -> tagOf(it.eTag(), it.versionId()));
  }

  private static boolean isUnmet(S3Exception e) {
    return e.statusCode() == PRECONDITION_FAILED
        || e.statusCode() == CONFLICT
        || Bucket.isAbsent(e);
  }

  @Override
  public boolean swapsIntoAGap() throws IOException {
    probe();
    return file.bucket.ifMatch == Bucket.IfMatch.PASSES_A_MISSING_OBJECT;
  }

  /** Some stores ignore the conditions, so a process tries them once on a key of its own. */
  private void probe() throws IOException {
    if (file.bucket.ifMatch != Bucket.IfMatch.UNTRIED) {
      return;
    }
    String key = file.resolve("../" + LocalFile.TEMPORARY + UUID.randomUUID()).key;
    Optional<String> wrong = Optional.of(NO_OBJECTS_ETAG);
    // Whether it is there tells more than the answer, which may be to a repeat of the request.
    boolean passesAMissingOne =
        put(key, wrong, new byte[] {0}).isPresent()
            || put(key, Optional.empty(), new byte[] {1}).isEmpty();
    boolean ignoresOne =
        put(key, wrong, new byte[] {2}).isPresent()
            || put(key, Optional.empty(), new byte[] {3}).isPresent();
    file.bucket.purge(key);
    if (ignoresOne) {
      throw new FileSystemException(
          file.toString(),
          null,
          "this store ignores If-Match or If-None-Match, so two writers could undo each other's work. Upgrade it, or write elsewhere");
    }
    file.bucket.ifMatch =
        passesAMissingOne ? Bucket.IfMatch.PASSES_A_MISSING_OBJECT : Bucket.IfMatch.STRICT;
  }
}

package dev.permacode.store.s3;

import static software.amazon.awssdk.http.HttpStatusCode.BAD_REQUEST;
import static software.amazon.awssdk.http.HttpStatusCode.FORBIDDEN;
import static software.amazon.awssdk.http.HttpStatusCode.NOT_FOUND;

import dev.permacode.store.FileReplacedException;
import dev.permacode.store.LocalFile;
import dev.permacode.store.Location.Kind;
import dev.permacode.store.Location.Status;
import dev.permacode.store.Locations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileSystemException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.utils.FunctionalUtils;
import software.amazon.awssdk.utils.Md5Utils;

/** The requests that are made of one bucket. Each may reach the store more than once. */
final class Bucket {
  static final Status FOLDER = new Status(Kind.FOLDER, 0, Instant.EPOCH);

  private static final int PAGE_KEYS = 1000;
  private static final Set<String> ABSENT = Set.of("NoSuchKey", "NoSuchUpload");
  private static final int PRECONDITION_FAILED = 412;
  private static final int NO_SUCH_RANGE = 416;
  private static final int PROBES = 3;
  private static final int RACERS = 4;
  private static final int MOST_BYTES_READ_BEFORE_REFUSAL = 64 << 10;

  /** Some bytes of an object, with what the whole of it is. */
  record Slice(byte[] bytes, Status object) {}

  /** How the store has been found to treat that condition of a write. */
  enum IfMatch {
    UNTRIED,
    STRICT,
    PASSES_A_MISSING_OBJECT
  }

  final String name;
  volatile IfMatch ifMatch = IfMatch.UNTRIED;
  private final Requests requests;
  private volatile boolean honoursIfNoneMatch;
  private volatile boolean hasDecidedARace;

  /** A directory bucket takes no other prefix, and lists in no order. */
  private volatile boolean listsOnlyFolders;

  Bucket(String name, Requests requests) {
    this.name = name;
    this.requests = requests;
  }

  String urlOf(String key) {
    return Locations.S3 + name + (key.isEmpty() ? "" : "/" + key);
  }

  /** Null if the store refuses in the way that is expected. */
  <R> @Nullable R send(String key, Predicate<S3Exception> expected, Function<S3Client, R> request)
      throws IOException {
    try {
      return requests.send(urlOf(key), request);
    } catch (IOException e) {
      if (e.getCause() instanceof S3Exception refusal && expected.test(refusal)) {
        return null;
      }
      throw e;
    }
  }

  /** A balancer answers 404 too, while it has no store behind it. */
  static boolean isAbsent(S3Exception e) {
    return ABSENT.contains(Requests.codeOf(e));
  }

  private static Status file(long sizeBytes, String etag, @Nullable Instant changed) {
    String version = etag.replace("\"", "");
    // With no version the time would have to be equal too, and answers round it differently.
    return new Status(
        Kind.FILE,
        sizeBytes,
        changed == null || version.isEmpty() ? Instant.EPOCH : changed,
        version);
  }

  @Nullable Status head(String key) throws IOException {
    try {
      var found = requests.send(urlOf(key), s3 -> s3.headObject(it -> it.bucket(name).key(key)));
      return file(found.contentLength(), found.eTag(), found.lastModified());
    } catch (IOException e) {
      if (!(e.getCause() instanceof S3Exception refusal)
          || (refusal.statusCode() != NOT_FOUND && refusal.statusCode() != BAD_REQUEST)) {
        throw e;
      } else if (refusal.statusCode() == NOT_FOUND && refusal.requestId() != null) {
        return null;
      }
      // This answer has no body, so only a GET tells what is wrong, or whether the store sent it.
      Slice first = getFirst(key, 1);
      return first == null ? null : first.object;
    }
  }

  /** The first key that starts so, if there is one. */
  Map.@Nullable Entry<String, Status> first(String prefix) throws IOException {
    return list(prefix, null, 1).stream().findFirst().orElse(null);
  }

  /** The keys that start so. Those with a further slash are one entry, which ends in it. */
  List<Map.Entry<String, Status>> list(String prefix) throws IOException {
    return list(prefix, Integer.MAX_VALUE);
  }

  /** It may stop once it has enough. */
  List<Map.Entry<String, Status>> list(String prefix, int enough) throws IOException {
    return list(prefix, "/", enough);
  }

  private List<Map.Entry<String, Status>> list(
      String prefix, @Nullable String delimiter, int enough) throws IOException {
    String folder = prefix.substring(0, prefix.lastIndexOf('/') + 1);
    if (folder.equals(prefix)) {
      return pages(prefix, delimiter, enough);
    } else if (!listsOnlyFolders) {
      try {
        return pages(prefix, delimiter, enough);
      } catch (IOException e) {
        if (!(e.getCause() instanceof S3Exception refusal) || refusal.statusCode() != BAD_REQUEST) {
          throw e;
        }
      }
    }
    List<Map.Entry<String, Status>> entries = pages(folder, "/", Integer.MAX_VALUE);
    listsOnlyFolders = true;
    entries.removeIf(entry -> !entry.getKey().startsWith(prefix));
    entries.sort(Map.Entry.comparingByKey());
    return entries;
  }

  private List<Map.Entry<String, Status>> pages(
      String prefix, @Nullable String delimiter, int enough) throws IOException {
    List<Map.Entry<String, Status>> entries = new ArrayList<>();
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder()
            .bucket(name)
            .prefix(prefix)
            .delimiter(delimiter)
            .maxKeys(Math.min(enough, PAGE_KEYS))
            // XML can't carry every key. The SDK decodes them.
            .encodingType(EncodingType.URL);
    ListObjectsV2Response page;
    do {
      page = requests.send(urlOf(prefix), s3 -> s3.listObjectsV2(request.build()));
      for (S3Object object : page.contents()) {
        if (object.size() == null || object.eTag() == null) {
          throw new FileSystemException(
              urlOf(object.key()),
              null,
              "this store lists it with no ETag or size, so a change to it could go unnoticed."
                  + " Upgrade the store, or copy the files elsewhere");
        }
        entries.add(
            Map.entry(object.key(), file(object.size(), object.eTag(), object.lastModified())));
      }
      page.commonPrefixes().forEach(it -> entries.add(Map.entry(it.prefix(), FOLDER)));
      request.continuationToken(page.nextContinuationToken());
    } while (page.isTruncated() && entries.size() < enough);
    return entries;
  }

  /** Up to so many of an object's first bytes, or null if there is none. */
  @Nullable Slice getFirst(String key, int length) throws IOException {
    try {
      return get(key, 0, length, null, byte[]::new);
    } catch (IOException e) {
      if (e.getCause() instanceof S3Exception refusal && refusal.statusCode() == NO_SUCH_RANGE) {
        return new Slice(new byte[0], file(0, "", null));
      }
      throw e;
    }
  }

  /** Bytes of the very object that was seen, at the start of an array that {@code room} gives. */
  byte[] get(S3Location file, Status seen, long start, int length, IntFunction<byte[]> room)
      throws IOException {
    Slice slice = get(file.key, start, length, '"' + seen.version() + '"', room);
    // A store may ignore If-Match.
    if (slice == null || !slice.object.equals(seen)) {
      throw new FileReplacedException(file);
    }
    return slice.bytes;
  }

  private @Nullable Slice get(
      String key, long start, int length, @Nullable String etag, IntFunction<byte[]> room)
      throws IOException {
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(name)
            .key(key)
            .range("bytes=" + start + "-" + (start + length - 1))
            .ifMatch(etag)
            .build();
    Optional<Slice> slice =
        send(
            key,
            e ->
                isAbsent(e)
                    || e.statusCode() == PRECONDITION_FAILED
                    || (etag != null && e.statusCode() == NO_SUCH_RANGE),
            s3 ->
                s3.getObject(
                    request,
                    (answer, body) ->
                        isUnpacked(answer)
                            ? Optional.empty()
                            : Optional.of(receive(answer, body, start, length, room))));
    if (slice == null) {
      return null;
    }
    return slice.orElseThrow(
        () ->
            new FileSystemException(
                urlOf(key),
                null,
                "the store unpacks it on the way, as Google Cloud Storage does if an object has"
                    + " Content-Encoding: gzip. Remove that from the object's metadata"));
  }

  /**
   * A weak ETag says that the bytes are not the stored ones. No range of those can be asked for.
   */
  private static boolean isUnpacked(GetObjectResponse answer) {
    return answer.contentRange() == null && answer.eTag() != null && answer.eTag().startsWith("W/");
  }

  /** A connection that closes early looks like an end, so the bytes are counted. */
  private static Slice receive(
      GetObjectResponse answer, InputStream body, long start, int asked, IntFunction<byte[]> room) {
    // A store may send all of a small object, and no range.
    String range =
        Objects.requireNonNullElse(answer.contentRange(), "bytes 0-0/" + answer.contentLength());
    if (!range.matches("bytes " + start + "-\\d+/\\d+")) {
      throw WholeAnswers.cutShort();
    }
    long size = Long.parseLong(range.substring(range.indexOf('/') + 1));
    int length = Math.clamp(size - start, 0, asked);
    byte[] bytes = room.apply(length);
    try {
      if (body.readNBytes(bytes, 0, length) < length) {
        throw WholeAnswers.cutShort();
      }
    } catch (IOException e) {
      throw RetryableException.create(String.valueOf(e.getMessage()), e);
    }
    return new Slice(bytes, file(size, answer.eTag(), answer.lastModified()));
  }

  void put(String key, byte[] bytes) throws IOException {
    requests.send(
        urlOf(key), s3 -> s3.putObject(putOf(key, bytes).build(), body(bytes, bytes.length)));
  }

  /** False if there is such an object. */
  boolean putIfAbsent(String key, byte[] bytes) throws IOException {
    if (bytes.length > MOST_BYTES_READ_BEFORE_REFUSAL) {
      return putLargeIfAbsent(key, bytes);
    } else if (!honoursIfNoneMatch) {
      synchronized (this) {
        if (!honoursIfNoneMatch) {
          return putAndProbe(key, bytes);
        }
      }
    }
    return putIfNoneMatch(key, bytes);
  }

  /** A store refuses such a write by hanging up, so it can't be the probe, and has no answer. */
  private boolean putLargeIfAbsent(String key, byte[] bytes) throws IOException {
    S3Location file = new S3Location(this, key);
    if (file.object() != null) {
      return false;
    }
    while (!honoursIfNoneMatch) {
      String probe = file.resolve("../" + LocalFile.TEMPORARY + UUID.randomUUID()).key;
      var _ = putIfAbsent(probe, new byte[0]);
      delete(probe);
    }
    try {
      return putIfNoneMatch(key, bytes);
    } catch (FileSystemException e) {
      if (file.object() == null) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Some stores ignore the condition, so a process's first such write is sent again, and must be
   * refused. More than once, since another process may have deleted it in between.
   */
  private boolean putAndProbe(String key, byte[] bytes) throws IOException {
    if (new S3Location(this, key).object() != null || !putIfNoneMatch(key, bytes)) {
      return false;
    }
    for (int probe = 0; probe < PROBES; probe++) {
      if (!putIfNoneMatch(key, bytes)) {
        honoursIfNoneMatch = true;
        return true;
      }
    }
    delete(key);
    throw new FileSystemException(
        urlOf(key),
        null,
        "this store ignores If-None-Match, so two writers could undo each other's work. Upgrade it,"
            + " or write elsewhere");
  }

  /**
   * Whether at most one of several simultaneous writes of this unused key succeeds. A gateway that
   * looks for the key and then writes it passes a test whose writes come in turn. A process stops
   * testing a bucket once that has passed.
   */
  boolean decidesRaces(String unusedKey) throws IOException {
    if (!hasDecidedARace) {
      List<Transfer<Boolean>> racers =
          IntStream.range(0, RACERS)
              .mapToObj(i -> Transfer.start(() -> putIfNoneMatch(unusedKey, new byte[] {(byte) i})))
              .toList();
      int winners = 0;
      try {
        for (Transfer<Boolean> racer : racers) {
          winners += racer.await() ? 1 : 0;
        }
      } finally {
        racers.forEach(Transfer::close);
      }
      try {
        delete(unusedKey);
      } catch (FileSystemException soItStays) {
        // The key has one byte and a hidden name, so it harms nobody.
      }
      // There is no winner if its answer was lost, and its request was sent again.
      hasDecidedARace = winners <= 1;
    }
    return hasDecidedARace;
  }

  private boolean putIfNoneMatch(String key, byte[] bytes) throws IOException {
    return send(
            key,
            e -> e.statusCode() == PRECONDITION_FAILED,
            s3 ->
                s3.putObject(putOf(key, bytes).ifNoneMatch("*").build(), body(bytes, bytes.length)))
        != null;
  }

  PutObjectRequest.Builder putOf(String key, byte[] bytes) {
    return PutObjectRequest.builder().bucket(name).key(key).contentMD5(md5(bytes, bytes.length));
  }

  /** A bucket with Object Lock takes no write without it, and a directory bucket none with it. */
  private @Nullable String md5(byte[] bytes, int length) {
    if (name.endsWith("--x-s3")) {
      return null;
    }
    return FunctionalUtils.invokeSafely(
        () -> Md5Utils.md5AsBase64(new ByteArrayInputStream(bytes, 0, length)));
  }

  /** The SDK's own ways copy the bytes. */
  static RequestBody body(byte[] bytes, int length) {
    return RequestBody.fromContentProvider(
        () -> new ByteArrayInputStream(bytes, 0, length), length, "application/octet-stream");
  }

  void delete(String key) throws IOException {
    send(key, Bucket::isAbsent, s3 -> s3.deleteObject(it -> it.bucket(name).key(key)));
  }

  /** In a versioned bucket, it takes the key's versions too, unless the bucket forbids that. */
  void purge(String key) throws IOException {
    var deleted =
        send(key, Bucket::isAbsent, s3 -> s3.deleteObject(it -> it.bucket(name).key(key)));
    if (deleted != null && Boolean.TRUE.equals(deleted.deleteMarker())) {
      send(
          key,
          e -> e.statusCode() == FORBIDDEN || e.statusCode() == BAD_REQUEST,
          s3 -> deleteVersions(s3, key));
    }
  }

  /** The markers go last, or the object would come back. */
  private List<String> deleteVersions(S3Client s3, String key) {
    var found =
        s3.listObjectVersions(it -> it.bucket(name).prefix(key).encodingType(EncodingType.URL));
    List<String> ids =
        Stream.concat(
                found.versions().stream()
                    .filter(it -> it.key().equals(key))
                    .map(it -> it.versionId()),
                found.deleteMarkers().stream()
                    .filter(it -> it.key().equals(key))
                    .map(it -> it.versionId()))
            .toList();
    ids.forEach(id -> s3.deleteObject(it -> it.bucket(name).key(key).versionId(id)));
    return ids;
  }

  /** Returns the upload's id. */
  String beginUpload(String key) throws IOException {
    return requests
        .send(urlOf(key), s3 -> s3.createMultipartUpload(it -> it.bucket(name).key(key)))
        .uploadId();
  }

  /** Returns the part's ETag, or null if the upload has gone. Parts count from 1. */
  @Nullable String putPart(String key, String upload, int part, byte[] bytes, int length)
      throws IOException {
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(name)
            .key(key)
            .uploadId(upload)
            .partNumber(part)
            .contentMD5(md5(bytes, length))
            .build();
    try {
      return requests.send(urlOf(key), s3 -> s3.uploadPart(request, body(bytes, length))).eTag();
    } catch (FileSystemException e) {
      // A store may refuse by hanging up, before all of the part is sent.
      if (hasUpload(key, upload)) {
        throw e;
      }
      return null;
    }
  }

  boolean hasUpload(String key, String upload) throws IOException {
    return send(
            key,
            Bucket::isAbsent,
            s3 -> s3.listParts(it -> it.bucket(name).key(key).uploadId(upload).maxParts(1)))
        != null;
  }

  /** It does nothing if the upload has gone, as it has after an answer that was lost. */
  void completeUpload(String key, String upload, List<String> etags) throws IOException {
    List<CompletedPart> parts = new ArrayList<>();
    for (String etag : etags) {
      parts.add(CompletedPart.builder().partNumber(parts.size() + 1).eTag(etag).build());
    }
    CompleteMultipartUploadRequest request =
        CompleteMultipartUploadRequest.builder()
            .bucket(name)
            .key(key)
            .uploadId(upload)
            .multipartUpload(all -> all.parts(parts))
            .build();
    send(key, Bucket::isAbsent, s3 -> s3.completeMultipartUpload(request));
  }

  void abortUpload(String key, String upload) throws IOException {
    send(
        key,
        Bucket::isAbsent,
        s3 -> s3.abortMultipartUpload(it -> it.bucket(name).key(key).uploadId(upload)));
  }
}

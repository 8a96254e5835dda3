package dev.permacode.store.s3;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Has a request sent again if its answer says 200 and lacks what was asked for. The SDK takes a
 * connection that closes within the headers, or before the body, for a success.
 */
final class WholeAnswers implements ExecutionInterceptor {
  private static final int LONGEST_ERROR_BYTES = 64 << 10;

  /** The SDK's parser peeks at a body's first byte, and lets a failure there escape its retries. */
  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes ignored) {
    if (context.httpResponse().statusCode() == HttpStatusCode.NOT_FOUND
        && context.httpRequest().method() != SdkHttpMethod.HEAD) {
      return Optional.of(ofTheStore(context.responseBody().orElse(InputStream.nullInputStream())));
    }
    return context.responseBody().map(WholeAnswers::peekedAt);
  }

  /** The store's own 404 says what is missing, and a balancer's does not. */
  private static InputStream ofTheStore(InputStream notFound) {
    try (notFound) {
      byte[] body = notFound.readNBytes(LONGEST_ERROR_BYTES);
      if (!new String(body, ISO_8859_1).contains("</Error>")) {
        throw RetryableException.create("A 404 came that is not in S3's form");
      }
      return new ByteArrayInputStream(body);
    } catch (IOException e) {
      throw cutShort();
    }
  }

  private static InputStream peekedAt(InputStream body) {
    PushbackInputStream in = new PushbackInputStream(body);
    try {
      int first = in.read();
      if (first >= 0) {
        in.unread(first);
      }
      return in;
    } catch (IOException e) {
      throw cutShort();
    }
  }

  @Override
  public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes ignored) {
    boolean whole =
        switch (context.response()) {
          case HeadObjectResponse head -> head.contentLength() != null && isWhole(head.eTag());
          case GetObjectResponse get -> isWhole(get.eTag());
          case ListObjectsV2Response page ->
              page.isTruncated() != null
                  && (!page.isTruncated() || isWhole(page.nextContinuationToken()));
          case CreateMultipartUploadResponse begun -> isWhole(begun.uploadId());
          case UploadPartResponse part -> isWhole(part.eTag());
          // Its 200 comes before the work, so only the body shows that it was done.
          case CompleteMultipartUploadResponse done -> isWhole(done.eTag());
          default -> true;
        };
    if (!whole) {
      throw cutShort();
    }
  }

  static RetryableException cutShort() {
    return RetryableException.create("Its answer was cut short");
  }

  private static boolean isWhole(@Nullable String field) {
    return field != null && field.matches("\".+\"|[^\"].*");
  }
}

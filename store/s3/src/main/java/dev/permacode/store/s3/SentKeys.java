package dev.permacode.store.s3;

import dev.permacode.core.security.SecretFilter;
import java.util.Map;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Keeps the secrets of each thread's last request, since the HTTP client and some stores quote a
 * header that they refuse. Only the request tells them: keys have many sources, and are renewed.
 */
final class SentKeys implements ExecutionInterceptor {
  private static final ThreadLocal<Map<String, String>> LAST = ThreadLocal.withInitial(Map::of);

  @Override
  public void beforeTransmission(Context.BeforeTransmission sending, ExecutionAttributes unused) {
    SdkHttpRequest request = sending.httpRequest();
    LAST.set(
        Map.of(
            "token", request.firstMatchingHeader("X-Amz-Security-Token").orElse(""),
            "credential", request.firstMatchingHeader("Authorization").orElse("")));
  }

  static String withoutSecrets(String words) {
    return new SecretFilter(LAST.get()).clean(words);
  }
}

package dev.permacode.pipeline.worker;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Requests to workers and their answers, as bytes. They are few and small, and carry the pipeline's
 * own records as they are, so they are JSON, and both ends must be of one release.
 */
final class Messages {
  /** Starts a block of bytes, which are many and go as they are. No JSON starts so. */
  private static final byte BLOCK = 0;

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(
              DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
              DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  /**
   * A request, with the worker that it is meant for (R10), its job, its number in that, and the
   * command's umask.
   */
  record Call(String worker, long job, long number, int umask, WorkerRequest<?> request) {}

  private Messages() {}

  static byte[] encode(Object message) {
    if (message instanceof WorkerReply.Block(byte[] bytes)) {
      return ByteBuffer.allocate(1 + bytes.length).put(BLOCK).put(bytes).array();
    }
    return MAPPER.writeValueAsBytes(message);
  }

  /** It throws a failure. */
  static WorkerReply replyIn(byte[] bytes) {
    if (bytes.length > 0 && bytes[0] == BLOCK) {
      return new WorkerReply.Block(Arrays.copyOfRange(bytes, 1, bytes.length));
    }
    WorkerReply reply = decode(WorkerReply.class, bytes);
    if (reply instanceof WorkerReply.Failure failure) {
      throw new PermacodeException(
          failure.kind(),
          failure.message(),
          failure.isOfAccess() ? new IOException(failure.message()) : null);
    }
    return reply;
  }

  static <T> T decode(Class<T> type, byte[] bytes) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (JacksonException e) {
      throw new PermacodeException(
          PermacodeException.Kind.INVALID,
          "The command and the worker don't understand each other. Run one release on both.",
          e);
    }
  }
}

package dev.permacode.faults.check;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a record. In a list of codes, null is a row without one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /** From just before a client was called until just after it returned, all on one clock. */
  record Call(String dictionary, String client, long startMicros, long endMicros) {}

  record Version(long number, String loadId, long added, long size) {}

  record Input(String loadId, int part, int parts, List<@Nullable String> values) {}

  enum Outcome {
    COMMITTED,
    /** This run certainly committed nothing. */
    REFUSED,
    /** Refused, because the id is committed and this input has strings that are not in it. */
    OTHER_INPUT,
    /** It said so, or it was killed. */
    UNKNOWN
  }

  sealed interface Operation extends Event {
    Call call();
  }

  /** One run of one writer. A run that was killed may have left codes in its output file. */
  record Load(
      Call call,
      Input input,
      Outcome outcome,
      @Nullable Version version,
      @Nullable List<@Nullable Long> codes,
      String message)
      implements Operation {}

  /** A reader pinned itself to a version: the latest, or one that it named. */
  record Pinned(Call call, boolean latest, long version, long size) implements Operation {}

  record Encoded(Call call, long version, List<@Nullable String> values, List<@Nullable Long> codes)
      implements Operation {}

  /** No values means that it was refused, for a code outside the version. */
  record Decoded(Call call, long version, List<Long> codes, @Nullable List<@Nullable String> values)
      implements Operation {}

  record Listed(Call call, List<Version> versions) implements Operation {}

  record Exported(Call call, List<String> values, List<Long> codes) implements Operation {}

  /** A read that said that the cluster can't answer now. */
  record Unanswered(Call call, String message) implements Operation {}

  record Created(String dictionary, long firstCode) implements Event {}

  record Fault(long atMicros, String kind, String target) implements Event {}

  /** A promise that only the recorder can watch, such as progress once the faults have ended. */
  record Expected(long atMicros, String what, boolean met, String detail) implements Event {}
}

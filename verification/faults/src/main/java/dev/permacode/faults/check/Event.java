package dev.permacode.faults.check;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One line of a record. In a list of codes, null is a row without one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  /**
   * From just before a client was called until just after it returned, all on one clock.
   *
   * @param history how often the dictionary had been {@link Restored}
   */
  record Call(String dictionary, int history, String client, long startMicros, long endMicros) {}

  /** A resumption has no load id. */
  record Version(long number, String loadId, long added, long retired, long size) {}

  /** A mark up to its eras, and the version that it was given for. */
  record Stamp(int history, long version, String mark) {}

  record Input(String loadId, int part, int parts, List<@Nullable String> values) {}

  enum Outcome {
    COMMITTED,
    /** This run certainly committed nothing. */
    REFUSED,
    /** Refused, because the id is committed and this input has strings that are not in it. */
    OTHER_INPUT,
    /** Refused by the dictionary's rule for values, or as a flood. */
    RULED_OUT,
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

  /** A get-or-assign call. Its version is -1 unless it was answered. */
  record Assigned(
      Call call,
      List<@Nullable String> values,
      Outcome outcome,
      long version,
      List<@Nullable Long> codes)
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

  /** A reader at one version was given codes with another's mark. */
  record Mixed(Call call, Stamp reader, Stamp codes, boolean accepted) implements Operation {}

  /**
   * A load's output folder was decoded, part after part. No values means that this failed.
   *
   * @param calm whether all faults and writers had ended
   */
  record ReadBack(Call call, String loadId, boolean calm, @Nullable List<@Nullable String> values)
      implements Operation {}

  /** No version means that the operator got no answer. */
  record Resumed(Call call, long after, @Nullable Version version) implements Operation {}

  /** An alter is about to be sent, whatever comes of it. */
  record Altering(Call call) implements Operation {}

  /** The dictionary was given the kind uuid. */
  record Altered(Call call) implements Operation {}

  /** With {@code uuids} it has no kind at first, and its values are UUIDs in many spellings. */
  record Created(String dictionary, long firstCode, boolean uuids) implements Event {}

  /**
   * The dictionary went back to a copy, and so began another history. The one before ends with a
   * list and an export, as the last does.
   *
   * @param kept the newest version that was seen before the copy was made
   * @param mayFork whether loads were let in before a resumption, with no node remembering more
   */
  record Restored(String dictionary, long kept, boolean mayFork) implements Event {}

  /** A time in which the cluster could not know that it held every version. */
  record Closed(long fromMicros, long untilMicros, String why) implements Event {}

  /** A time in which the clients' waits are of interest. */
  record Phase(String name, long fromMicros, long untilMicros) implements Event {
    /** The name of one with no fault, against which the next are held. */
    public static final String CALM = "calm";

    boolean isCalm() {
      return name.equals(CALM);
    }

    boolean sawBegin(Call call) {
      return call.startMicros() >= fromMicros && call.startMicros() < untilMicros;
    }
  }

  record Fault(long atMicros, String kind, String target) implements Event {}

  /** A promise that only the recorder can watch, such as progress once the faults have ended. */
  record Expected(long atMicros, String what, boolean met, String detail) implements Event {}
}

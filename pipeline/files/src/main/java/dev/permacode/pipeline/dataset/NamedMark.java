package dev.permacode.pipeline.dataset;

import dev.permacode.client.Mark;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The dictionary, and the history of it, that some codes are from.
 *
 * @param dictionary its name, or empty if only a mark tells of it
 */
public record NamedMark(String dictionary, Mark mark) {
  /** Of each of a job's columns. */
  public static Stream<Mark> marksOf(@Nullable Mark first, List<NamedMark> also) {
    return Stream.concat(Stream.ofNullable(first), also.stream().map(NamedMark::mark));
  }

  /** Such as "out/a.csv (user_id)", for messages. */
  public String describe(String holder) {
    return dictionary.isEmpty() ? holder : holder + " (" + dictionary + ")";
  }
}

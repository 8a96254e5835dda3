package dev.permacode.pipeline.manifest;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Says that some or all of a job's files were taken away on purpose, so that a late run of the job
 * doesn't bring them back.
 *
 * @param by who did it, in words
 * @param restated whether other rows have taken their place in their folders
 * @param inputs by the names of those files that had rows. A load with no id is known by them.
 * @param request of a run that had read nothing, which is known by that alone; or else empty
 */
public record Withdrawal(
    String by, boolean restated, Map<String, Manifest.Input> inputs, String request) {

  public static Withdrawal restatedBy(Job job) {
    return new Withdrawal(job.toString(), true, Map.of(), "");
  }

  public static Withdrawal removedBy(String words) {
    return new Withdrawal(words, false, Map.of(), "");
  }

  Withdrawal of(Map<String, Manifest.Input> files, String unreadRequest) {
    return new Withdrawal(by, restated, new TreeMap<>(files), unreadRequest);
  }

  Withdrawal after(@Nullable Withdrawal earlier) {
    if (earlier == null) {
      return this;
    }
    Map<String, Manifest.Input> all = new TreeMap<>(earlier.inputs);
    all.putAll(inputs);
    return (restated || !earlier.restated ? this : earlier).of(all, earlier.request);
  }
}

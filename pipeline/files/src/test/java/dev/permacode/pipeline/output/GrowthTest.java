package dev.permacode.pipeline.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Manifest;
import dev.permacode.pipeline.manifest.Standing;
import java.util.AbstractCollection;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The work of a rerun, which must grow no faster than its files do. */
final class GrowthTest {
  @Test
  void aRunThatTookOverAClaimLooksAtEachOfAManifestsNamesOnce() {
    List<String> names = IntStream.range(0, 1000).mapToObj(group -> group + ".roaring").toList();
    AtomicLong looks = new AtomicLong();
    var counted =
        new AbstractCollection<String>() {
          @Override
          public Iterator<String> iterator() {
            return names.stream().peek(_ -> looks.incrementAndGet()).iterator();
          }

          @Override
          public int size() {
            return names.size();
          }
        };
    Job job = Job.bitmap(null, List.of(), List.of());
    assertThat(new Manifest.Head(job, Standing.of(job), counted).hasAll(Set.copyOf(names)))
        .isTrue();
    assertThat(looks.get()).isLessThanOrEqualTo(names.size());
  }
}

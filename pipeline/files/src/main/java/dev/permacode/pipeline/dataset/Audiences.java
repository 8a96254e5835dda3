package dev.permacode.pipeline.dataset;

import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import dev.permacode.store.ManyFiles;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Who may read each of a run's files: the strictest mode of those that it is made from. */
public final class Audiences {
  private final OutputPlan plan;
  private final Map<Location, Audience> byInput;

  /** By identity, as all of a summary's files share one long list. */
  private final IdentityHashMap<List<InputFile>, Audience> byInputs = new IdentityHashMap<>();

  public Audiences(OutputPlan plan) throws IOException {
    this.plan = plan;
    Set<Location> inputs = new LinkedHashSet<>();
    for (OutputPlan.File file : plan.files()) {
      if (byInputs.put(file.from(), Audience.EVERYONE) == null) {
        realOf(file.from()).forEach(inputs::add);
      }
    }
    byInput = ManyFiles.ask(inputs, Location::audience);
    byInputs.replaceAll((from, all) -> realOf(from).map(byInput::get).reduce(all, Audience::and));
  }

  private static Stream<Location> realOf(List<InputFile> inputs) {
    return inputs.stream().flatMap(input -> Stream.ofNullable(input.real()));
  }

  public Audience of(int file) {
    return Objects.requireNonNull(byInputs.get(plan.files().get(file).from()));
  }

  /** For what tells of all the files. */
  public Audience ofAll() {
    return byInput.values().stream().reduce(Audience.EVERYONE, Audience::and);
  }

  public Set<Location> inputs() {
    return byInput.keySet();
  }
}

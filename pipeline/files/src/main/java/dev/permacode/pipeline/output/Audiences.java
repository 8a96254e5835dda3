package dev.permacode.pipeline.output;

import dev.permacode.pipeline.input.InputFile;
import dev.permacode.store.Audience;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Who may read each of a run's files: the strictest mode of those that it is made from. */
final class Audiences {
  private final Plan plan;
  private final Map<Location, Audience> byInput = new HashMap<>();

  /** By identity, as all of a summary's files share one long list. */
  private final IdentityHashMap<List<InputFile>, Audience> byInputs = new IdentityHashMap<>();

  Audiences(Plan plan) throws IOException {
    this.plan = plan;
    for (Plan.File file : plan.files()) {
      if (!byInputs.containsKey(file.from())) {
        Audience audience = Audience.EVERYONE;
        for (InputFile input : file.from()) {
          Location real = input.real();
          if (real != null) {
            Audience ofInput = real.audience();
            byInput.put(real, ofInput);
            audience = audience.and(ofInput);
          }
        }
        byInputs.put(file.from(), audience);
      }
    }
  }

  Audience of(int file) {
    return Objects.requireNonNull(byInputs.get(plan.files().get(file).from()));
  }

  /** For what tells of all the files. */
  Audience ofAll() {
    return byInput.values().stream().reduce(Audience.EVERYONE, Audience::and);
  }

  Set<Location> inputs() {
    return byInput.keySet();
  }
}

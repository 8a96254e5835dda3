package dev.permacode.pipeline.tasks;

import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.ValueKind;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A job's loads, one for each dictionary. Each begins when it is first needed. That is once the
 * files are open, unless one of them needs its kind or is refused before.
 */
final class PendingLoads implements AutoCloseable {
  private final List<Target> dictionaries;
  private final LoadOptions options;
  private final Map<String, Load> begun = new HashMap<>();

  PendingLoads(List<Target> targets, LoadOptions options) {
    this.dictionaries = Target.onePerDictionary(targets);
    this.options = options;
  }

  synchronized Load of(Target target) throws IOException, InterruptedException {
    Load load = begun.get(target.name());
    if (load == null) {
      load = target.dictionary().get().sharingMemory(dictionaries.size()).begin(options);
      begun.put(target.name(), load);
    }
    return load;
  }

  /** By their dictionaries' names. All parts take them in this order, or they could deadlock. */
  SortedMap<String, Load> all() throws IOException, InterruptedException {
    SortedMap<String, Load> all = new TreeMap<>();
    for (Target target : dictionaries) {
      all.put(target.name(), of(target));
    }
    return all;
  }

  /** It begins the load, so that the answer is by the load's own rule. */
  ValueKind kindOf(Target target) {
    Parallel.Pending<Load> load = () -> of(target);
    return load.getUnchecked().rule().kind();
  }

  /**
   * Runs a step that may refuse the input, or its place in the output. That ends the loads for all
   * of their parts.
   */
  <T> T takingInput(Parallel.Pending<T> step) throws IOException, InterruptedException {
    try {
      return step.get();
    } catch (PermacodeException failure) {
      if (failure.kind() == PermacodeException.Kind.INVALID && options.parts() > 1) {
        try {
          all().values().forEach(load -> load.refuse(failure.getMessage()));
        } catch (PermacodeException othersWillTimeOut) {
          failure.addSuppressed(othersWillTimeOut);
        }
      }
      throw failure;
    }
  }

  @Override
  public synchronized void close() {
    begun.values().forEach(Load::close);
  }
}

package dev.permacode.pipeline.support;

import java.util.function.LongSupplier;

/** Hears which step a task has come to. */
public interface StepListener {
  StepListener NONE =
      new StepListener() {
        @Override
        public void show(String step) {}

        @Override
        public void show(String step, LongSupplier done, long total) {}
      };

  void show(String step);

  void show(String step, LongSupplier done, long total);
}

package dev.permacode.faults.clients;

import dev.permacode.faults.check.Event;
import dev.permacode.faults.check.Event.Input;

/** A way to run one part of a load, and put it on record. It is thread-safe. */
public interface Loader {
  Event.Load load(Subject subject, Input input);
}

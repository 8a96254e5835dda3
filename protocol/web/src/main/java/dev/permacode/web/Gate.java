package dev.permacode.web;

/** Holds a request back, with its body unread, until there is room for it. It may refuse. */
@FunctionalInterface
public interface Gate {
  Gate OPEN = () -> () -> {};

  Pass enter();

  /** Closing it makes room for another. */
  interface Pass extends AutoCloseable {
    @Override
    void close();
  }
}

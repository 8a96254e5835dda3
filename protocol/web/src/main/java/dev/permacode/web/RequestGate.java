package dev.permacode.web;

/** Holds a request back, with its body unread, until there is room for it. It may refuse. */
@FunctionalInterface
public interface RequestGate {
  RequestGate OPEN = () -> () -> {};

  Pass enter();

  /** It is closed once the answer has left, which makes room for another. */
  interface Pass extends AutoCloseable {
    /**
     * Lets another in now, if what this holds from here on, such as its answer, can be counted
     * apart.
     */
    default boolean tradeForRoom(int answerBytes) {
      return false;
    }

    @Override
    void close();
  }
}

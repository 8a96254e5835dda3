package dev.permacode.client;

import java.util.List;

/**
 * The {@linkplain Contribution contributions} that other processes make to a writer's part. The
 * writer alone waits for the commit, and calls on them when their strings must be sent.
 */
public interface Crew {
  Crew NONE =
      new Crew() {
        @Override
        public List<Receipt> receipts() {
          return List.of();
        }

        @Override
        public void deliver(List<Receipt> astray, Ticket ticket) {}
      };

  /**
   * The newest receipt of each contribution. Any list that this has returned may be the one that is
   * committed, so each must cover the whole input. Contributions that are not in it add nothing.
   */
  List<Receipt> receipts();

  /**
   * Has these receipts' contributions {@linkplain Contribution#deliver deliver}, and replaces any
   * that is lost with new ones for the same input. It must give up in the end if they keep getting
   * lost. If another run has committed the load's id, the ticket {@linkplain Ticket#isCommitted is
   * committed}, and to deliver is to check that a contribution's strings are in that version.
   */
  void deliver(List<Receipt> astray, Ticket ticket);

  /**
   * Whether the caller makes that check in its own way, whenever {@link
   * Load#wasCommittedByAnother}, so that the crew is not asked to.
   */
  default boolean checksItsOwnStrings() {
    return false;
  }
}

package dev.permacode.simulator.cluster;

import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.records.Command;
import dev.permacode.simulator.world.SimProcess;

/** Sees everything that happens in a cluster, at the moment that it happens. */
public interface Observer {
  /** A request is about to arrive. */
  default void request(SimProcess from, SimProcess to, Request<?> request) {}

  /** A reply is about to arrive. */
  default void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {}

  /** The leader's command is about to reach a majority of the voters. */
  default void proposed(Command command) {}

  /** The command is in the log for good, though its conditions may have made it do nothing. */
  default void logged(Command command) {}

  default void committed(Ledger.Entry version) {}

  /** A node was told that another has its identity, and is about to exit. */
  default void refused(Host host) {}

  /** A process is about to use its disk. */
  default void disk(SimProcess process, String operation, String file) {}
}

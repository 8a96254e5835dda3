package dev.permacode.pipeline.worker;

import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;

/** A job's other workers. Their addresses come from the cluster, and never from a caller. */
final class Peers {
  private final Workers workers;
  private final long job;

  Peers(Permacode client, long job) {
    this.workers = Workers.of(client);
    this.job = job;
  }

  /** After any failure, the command has the work done without that worker. */
  byte[] fetch(String id, WorkerRequest.Fetch block) {
    Scheduler scheduler = workers.client().scheduler();
    try {
      String address =
          workers.listed().getUnchecked().stream()
              .filter(worker -> worker.id().equals(id))
              .findFirst()
              .orElseThrow(() -> PermacodeException.unavailable("It has been drained."))
              .address();
      byte[] call = Messages.encode(new Messages.Call(id, job, scheduler.randomLong(), 0, block));
      byte[] reply =
          scheduler.join(workers.client().transport().call(Address.parse(address), call));
      return ((WorkerReply.Block) Messages.replyIn(reply)).bytes();
    } catch (PermacodeException e) {
      throw PermacodeException.unavailable(
          "Another worker's codes are out of reach. " + e.getMessage());
    }
  }
}

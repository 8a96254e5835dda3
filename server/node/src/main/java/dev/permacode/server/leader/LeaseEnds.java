package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import java.util.List;

/** Makes a change hold on every node: each ends its {@link Lease}, or that is waited out. */
final class LeaseEnds {
  private final Office office;
  private final SharedWork<Boolean> endings;

  LeaseEnds(Office office) {
    this.office = office;
    this.endings = new SharedWork<>(office.scheduler);
  }

  /**
   * Returns once no node goes by a lease from before the change, which the catalog and the witness
   * must have.
   */
  void await(long dictionary, String change) {
    Proposed.run(
        () ->
            endings.await(
                List.of(dictionary, change),
                () -> end(dictionary),
                PermacodeException.unavailable(
                    "The change is made, but some node was not reached, and may not heed it for a few seconds.")));
  }

  private boolean end(long dictionary) {
    Deadline over = new Deadline(office.scheduler, Lease.LONGEST);
    Topology topology = office.catalog.topology();
    List<Call<Reply.Done>> calls =
        topology.members().stream()
            .map(node -> office.call(topology, node.id(), new NodeRequest.EndLease(dictionary)))
            .toList();
    boolean reachedAll =
        office.consensus.voters().stream().allMatch(it -> topology.memberAt(it).isPresent());
    for (Call<Reply.Done> call : calls) {
      try {
        call.await(Lease.LONGEST);
      } catch (PermacodeException unreached) {
        reachedAll = false;
      }
    }
    if (!reachedAll) {
      office.scheduler.sleep(over.left());
    }
    return reachedAll;
  }
}

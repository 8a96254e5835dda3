package dev.permacode.simulator.workload;

import dev.permacode.client.Contribution;
import dev.permacode.client.Crew;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Receipt;
import dev.permacode.client.RowStream;
import dev.permacode.client.Ticket;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A crew of one, as unreliable as Spark's tasks: its contribution gets lost and is made again, and
 * it delivers others that it never lists.
 */
final class FickleCrew implements Crew {
  private record Work(Contribution contribution, RowStream stream) {}

  private final Workload workload;
  private final SimProcess process;
  private final Dictionary dictionary;
  private final List<@Nullable String> rows;
  private Work work;
  private Receipt receipt;

  FickleCrew(
      Workload workload,
      SimProcess process,
      Dictionary dictionary,
      List<@Nullable String> rows,
      Ticket ticket) {
    this.workload = workload;
    this.process = process;
    this.dictionary = dictionary;
    this.rows = rows;
    work = gather(rows, ticket);
    receipt = work.contribution().promise();
  }

  private Work gather(List<@Nullable String> values, Ticket ticket) {
    Contribution contribution = dictionary.contribute(ticket, true);
    RowStream stream = contribution.newStream();
    workload.feed(process, stream, values);
    return new Work(contribution, stream);
  }

  @Override
  public List<Receipt> receipts() {
    return List.of(receipt);
  }

  @Override
  public void deliver(List<Receipt> astray, Ticket ticket) {
    if (workload.cluster.chance.oneIn(4)) {
      try (Contribution stray = gather(workload.values.rows(), ticket).contribution()) {
        stray.deliver(ticket);
      }
    }
    if (workload.cluster.chance.oneIn(4)) {
      work.contribution().close();
      work = gather(rows, ticket);
    }
    receipt = work.contribution().deliver(ticket);
  }

  /** The rows' stream, with its codes, once the writer has been told of the commit. */
  RowStream codes(Ticket committed) {
    if (!work.contribution().fetchCodes(committed)) {
      throw new Violation("WholeLoads", "a writer was confirmed without its crew's strings");
    }
    return work.stream();
  }
}

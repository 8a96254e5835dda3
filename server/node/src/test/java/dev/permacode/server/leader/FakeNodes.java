package dev.permacode.server.leader;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Envelope;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Command;
import dev.permacode.server.SoloConsensus;
import dev.permacode.server.catalog.Catalog;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** A leader's office over a real catalog, whose calls to nodes a test answers. */
final class FakeNodes {
  private FakeNodes() {}

  static Address address(int node) {
    return new Address("node", node + 1);
  }

  /** The answers may throw, for a node that can't be reached. */
  static Office office(Scheduler clock, Path folder, BiFunction<Address, Envelope, Reply> answers) {
    Catalog catalog = new Catalog(() -> new Spool(clock, new LocalDisk(folder), new Budget(0)));
    Transport transport =
        (to, request) ->
            CompletableFuture.supplyAsync(
                () -> Codec.encode(Reply.class, answers.apply(to, Envelope.decode(request))),
                Runnable::run);
    return new Office(
        clock,
        transport,
        catalog,
        new SoloConsensus(address(0), catalog),
        1,
        Tree.FAN_OUT,
        new Displacements());
  }

  /** Of a node that is whole. A {@code full} one also refuses loads. */
  static Reply.Health health(long revision, long bytes, Reply.Space space, boolean full) {
    return new Reply.Health(
        revision,
        bytes,
        List.of(),
        List.of(),
        "",
        true,
        0,
        FormatLevel.newest(),
        Reply.Start.DONE,
        new Milestone.Testimony(Milestone.NONE, true),
        full,
        full,
        Optional.empty(),
        space,
        false,
        List.of(),
        false,
        false);
  }

  /** Admits three nodes, and gives them dictionary 1. */
  static Layout createOnThree(Office office, int shards, int replicas) {
    for (int node = 0; node < 3; node++) {
      office.propose(new Command.Admit(Envelope.ANY_NODE, address(node), ""));
    }
    DictionarySpec spec = new DictionarySpec(1, "users", 1, shards, replicas, 64, 1);
    Layout layout = Placer.initial(spec, office.catalog.topology().members());
    office.propose(new Command.Create(layout));
    return layout;
  }
}

package dev.permacode.client;

import dev.permacode.client.read.PageCache;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.AssignedCalls;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.PackedCodes;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * For Permacode's own modules: joins the get-or-assign calls that clients send to a node on the
 * same {@linkplain NodeRequest.Assign.Terms terms}. It is an ordinary writer and keeps nothing, so
 * two at once cost only versions.
 *
 * <p>It asks the cluster as a node, so it does for its callers only what any writer may. Whatever
 * depends on who the caller is, or on what it knows, is handed back: a survey of stored values, a
 * name that has moved on, a history that may be lost, and rows that will probably be refused.
 */
public final class Joiner {
  /** With this much memory allowed, no load of {@link SharedLoads#MOST_WEIGHT} spills. */
  private static final long MEMORY_BYTES = 32L * SharedLoads.MOST_WEIGHT;

  private final ClientContext context;
  private final SharedLoads loads;
  private volatile boolean wasHalted;

  /** The topology has only the dictionary of the terms. */
  public Joiner(ClientContext context, Topology topology, NodeRequest.Assign.Terms terms) {
    this.context = context;
    Identity caller =
        new Identity(
            terms.credential(), Role.LOAD, Instant.MIN, Instant.MAX, new Limits(List.of(), true));
    Opened opened =
        new Opened(new ShardMap(context, topology).requiring(terms.name()), new PageCache(context));
    this.loads =
        SharedLoads.atJoiner(
            context.scheduler(),
            new Dictionary(opened, null).onBehalfOf(Optional.of(caller)),
            terms.reading(),
            calls -> calls.forEach(Joiner::handBack));
  }

  private static void handBack(AssignCall call) {
    call.fail(PermacodeException.denied("The call needs a load of its client's own."));
  }

  /** For the context of a joiner with these terms. */
  public static ClientOptions optionsFor(NodeRequest.Assign.Terms terms, int cores) {
    return new ClientOptions(
        Duration.ofSeconds(terms.patienceSeconds()), MEMORY_BYTES, Path.of(""), null, cores, null);
  }

  /** Whether it may remember versions that are lost, so that the next calls need a new one. */
  public boolean isSpent() {
    return wasHalted;
  }

  /** Never waits, and its future never fails. */
  public CompletableFuture<AssignedCalls> assign(NodeRequest.Assign request, long revision) {
    List<AssignCall> calls =
        request.calls().stream()
            .map(
                rows ->
                    new AssignCall(
                        rows.cells(), rows.invalidAsNull(), request.seen(), context.newDeadline()))
            .toList();
    loads.add(calls);
    return CompletableFuture.allOf(
            calls.stream().map(call -> call.answer).toArray(CompletableFuture<?>[]::new))
        .handle(
            (done, someFailure) -> {
              List<Lineage> versions = new ArrayList<>();
              return new AssignedCalls(
                  calls.stream().map(call -> outcomeOf(call, versions)).toList(),
                  versions,
                  revision);
            });
  }

  private AssignedCalls.Outcome outcomeOf(AssignCall call, List<Lineage> versions) {
    AssignCall.Answer answer;
    try {
      answer = call.answer.join();
    } catch (CompletionException failed) {
      return outcomeOf(Optional.ofNullable(failed.getCause()).orElse(failed));
    }
    if (!versions.contains(answer.version())) {
      versions.add(answer.version());
    }
    return new AssignedCalls.Coded(
        PackedCodes.pack(answer.codes().array()),
        answer.invalid(),
        versions.indexOf(answer.version()));
  }

  private AssignedCalls.Outcome outcomeOf(Throwable failure) {
    Kind kind = failure instanceof PermacodeException known ? known.kind() : Kind.INTERNAL;
    if (kind == Kind.HALTED) {
      wasHalted = true;
    }
    return kind == Kind.DENIED || kind == Kind.NOT_FOUND || kind == Kind.HALTED
        ? new AssignedCalls.HandedBack()
        : new AssignedCalls.Failed(new Reply.Failure(kind, AssignCall.reasonOf(failure)));
  }
}

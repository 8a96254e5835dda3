package dev.permacode.pipeline.worker;

import dev.permacode.backup.Carrier;
import dev.permacode.backup.ListPieces;
import dev.permacode.backup.LocalCarrier;
import dev.permacode.client.routing.ClientContext;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.security.Caller;
import dev.permacode.core.security.Identity;
import dev.permacode.pipeline.worker.Team.Member;
import dev.permacode.records.BackupManifest;
import dev.permacode.store.Location;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Has the cluster's workers move a backup's strings, so that none passes through the command. */
public final class WorkersCarrier implements Carrier.Maker, AutoCloseable {
  /** More than one, so that quick workers take more. */
  private static final int SHARES_PER_WORKER = 2;

  private static final int REQUEST_BYTES = 2 << 20;
  private static final int MOST_REQUEST_BYTES = 16 << 20;
  private static final int FEEDS_PER_WORKER = 8;
  private static final long LOOK_AGAIN_MILLIS = 200;

  private final Team team;
  private final String folder;
  private final Carrier.Maker fallback;
  private final AtomicInteger feeds = new AtomicInteger();

  WorkersCarrier(Team team, Location folder) {
    this.team = team;
    this.folder = Locations.fullName(folder);
    this.fallback = LocalCarrier.of(folder);
  }

  /** A worker's own part. */
  static Carrier open(
      WorkerRequest.Backup backup, ClientContext client, Guard roots, Caller caller) {
    Carrier.Maker maker =
        LocalCarrier.onBehalfOf(
            caller.identity().map(Identity::name).orElse(""), roots.locateBackup(backup.folder()));
    return maker.of(
        new ShardMap(
            client,
            client.ask(new CatalogRequest.Describe("", Long.MAX_VALUE, backup.dictionary()))));
  }

  @Override
  public Carrier of(ShardMap dictionary) {
    Shared shared =
        new Shared(new WorkerRequest.Backup(dictionary.spec.id(), folder), fallback.of(dictionary));
    // Waits for a worker that has a place, and sees the backup.
    var _ = shared.copyOnWorkers(0, List.of(List.of()), _ -> {});
    return shared;
  }

  @Override
  public void close() {
    team.close();
  }

  private final class Shared implements Carrier {
    private final WorkerRequest.Backup backup;
    private final Carrier here;

    Shared(WorkerRequest.Backup backup, Carrier here) {
      this.backup = backup;
      this.here = here;
    }

    @Override
    public List<BackupManifest.Part> copy(int run, List<Addition> additions, LongConsumer copied) {
      Map<Boolean, List<Addition>> byFit =
          additions.stream()
              .collect(Collectors.partitioningBy(it -> jsonBytes(it) <= MOST_REQUEST_BYTES));
      List<Addition> fitting = byFit.getOrDefault(true, List.of());
      List<List<Addition>> shares = shareOut(fitting, Shared::jsonBytes);

      List<BackupManifest.Part> parts = new ArrayList<>(copyOnWorkers(run, shares, copied));
      parts.addAll(here.copy(run, byFit.getOrDefault(false, List.of()), copied));
      return parts;
    }

    private <T> List<List<T>> shareOut(List<T> work, ToLongFunction<T> jsonBytes) {
      int each = Math.max(1, Math.ceilDiv(work.size(), SHARES_PER_WORKER * team.members.size()));
      return work.stream()
          .gather(Gatherers.windowFixed(each))
          .flatMap(some -> ListPieces.of(some, jsonBytes, REQUEST_BYTES).stream())
          .toList();
    }

    private static long jsonBytes(Addition addition) {
      return 200 + 100L * addition.segments().size();
    }

    private List<BackupManifest.Part> copyOnWorkers(
        int run, List<List<Addition>> shares, LongConsumer copied) {
      return dispatch(
          shares, Addition::strings, share -> new WorkerRequest.BackUp(backup, run, share), copied);
    }

    @Override
    public List<BackupManifest.Part> rewrite(int run, List<Rewrite> parts) {
      return dispatch(
          shareOut(parts, it -> 150L * it.part().blocks().size() + 10L * it.rows().length),
          it -> it.part().blocks().stream().mapToLong(BackupManifest.Block::count).sum(),
          share -> new WorkerRequest.RewriteBackup(backup, run, share),
          _ -> {});
    }

    /** The parts come in the order of the shares. */
    private <T> List<BackupManifest.Part> dispatch(
        List<List<T>> shares,
        ToLongFunction<T> strings,
        Function<List<T>, WorkerRequest<WorkerReply.BackedUp>> request,
        LongConsumer copied) {
      List<Dispatch.Item> items = new ArrayList<>();
      for (List<T> share : shares) {
        items.add(
            new Dispatch.Item(
                items.size(), Math.max(1, share.stream().mapToLong(strings).sum()), null));
      }
      Dispatch.Step<WorkerReply.BackedUp> step =
          (worker, share) -> worker.call(request.apply(shares.get(share)));
      try {
        return new Dispatch<>(team, items, step, copied)
            .run().values().stream().flatMap(answer -> answer.value().parts().stream()).toList();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      } catch (InterruptedException e) {
        throw stopped();
      }
    }

    /** A node waits for each block, so the command gives it one that a worker has failed to. */
    @Override
    public Optional<Reply.Wanted> feed(int node, Optional<Carrier.Delivery> delivery) {
      List<Member> ready = team.members.stream().filter(Member::isReady).toList();
      Optional<WorkerReply.Fed> fed =
          ready.isEmpty()
              ? Optional.empty()
              : tryOn(
                  ready.get(Math.floorMod(feeds.getAndIncrement(), ready.size())),
                  new WorkerRequest.Feed(backup, node, delivery.orElse(null)));
      return fed.isPresent() ? Optional.ofNullable(fed.get().next()) : here.feed(node, delivery);
    }

    @Override
    public int feedsAtOnce() {
      return FEEDS_PER_WORKER * team.members.size();
    }
  }

  private Optional<WorkerReply.Fed> tryOn(Member worker, WorkerRequest.Feed request) {
    Future<WorkerReply.Fed> answer = team.start(() -> worker.call(request));
    try {
      while (worker.isReady()) {
        try {
          return Optional.of(answer.get(LOOK_AGAIN_MILLIS, TimeUnit.MILLISECONDS));
        } catch (TimeoutException stillWorking) {
          // The node may have nothing to want just now.
        }
      }
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof PermacodeException failure)) {
        throw new IllegalStateException(e);
      } else if (failure.kind() != Kind.UNAVAILABLE && failure.kind() != Kind.OUTCOME_UNKNOWN) {
        throw failure;
      }
    } catch (InterruptedException e) {
      throw stopped();
    } finally {
      answer.cancel(true);
    }
    return Optional.empty();
  }

  private static PermacodeException stopped() {
    Thread.currentThread().interrupt();
    return PermacodeException.unavailable("It was interrupted.");
  }
}

package dev.permacode.gateway.flight;

import dev.permacode.client.Assigned;
import dev.permacode.client.BulkEncoder;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Budget;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.LocalDisk;
import dev.permacode.core.env.Meter;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Spool;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.Strings;
import dev.permacode.gateway.arrow.ColumnReader;
import dev.permacode.gateway.arrow.ColumnWriter;
import dev.permacode.gateway.service.Assigners;
import dev.permacode.gateway.service.CallBudget;
import dev.permacode.gateway.service.Dictionaries;
import dev.permacode.gateway.service.Fields;
import dev.permacode.gateway.service.Request;
import dev.permacode.gateway.service.Turns;
import dev.permacode.gateway.service.UnfitCells;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Load, encode and decode of a stream. Each reads all of its rows before it sends anything, since
 * most clients write everything before they read.
 */
public final class BulkCalls {
  private final Scheduler scheduler = new SystemScheduler();
  private final Dictionaries dictionaries;
  private final Assigners assigners;
  private final CallBudget budget;
  private final Disk spill;
  private final int lanes;
  private final Meter meter;

  public BulkCalls(
      Dictionaries dictionaries,
      Assigners assigners,
      CallBudget budget,
      ClientOptions options,
      Meter meter) {
    this.meter = meter;
    this.dictionaries = dictionaries;
    this.assigners = assigners;
    this.budget = budget;
    this.spill = new LocalDisk(options.spillFolder());
    this.lanes = budget.lanes(scheduler.parallelism());
  }

  void answer(Streams streams, Optional<Identity> caller, Turns.Turn turn, CallEnd end) {
    // Every role may read. Without TLS, whoever is let in may also load.
    Role role = caller.map(Identity::role).orElse(Role.LOAD);
    Fields fields = new Fields(streams.command());
    String op = fields.requiredText("op");
    Runnable call =
        switch (op) {
          case "load" -> {
            role.require(Role.LOAD);
            end.awaitTurn(() -> awaitTurnToLoad(Request.Load.bulk(fields), turn));
            yield () -> load(fields.whole(Request.Load::bulk), streams, caller, turn);
          }
          case "get_or_assign" -> {
            role.require(Role.LOAD);
            end.awaitTurn(() -> turn.beginLoad(fields.requiredText("dictionary"), 0));
            yield () -> getOrAssign(fields.whole(Request.Assign::of), streams, caller, turn);
          }
          case "encode" -> () -> encode(fields.whole(Request.Encode::of), streams, caller);
          case "decode" -> () -> decode(fields.whole(Request.Decode::of), streams, caller);
          default ->
              throw PermacodeException.invalid(
                  "\"op\" must be \"load\", \"get_or_assign\", \"encode\" or \"decode\".");
        };
    fields.within(caller.map(Identity::limits).orElse(Limits.NONE), op);
    // Calls of a few rows give up their turn, which alone limits the further streams.
    if (!op.equals("get_or_assign")) {
      fields.smallNumber("streams").ifPresent(count -> streams.widenTo(count, caller));
    }
    meter.measure(
        "flight_" + op,
        () -> {
          call.run();
          return op;
        });
  }

  private static Turns.Turn awaitTurnToLoad(Request.Load request, Turns.Turn turn) {
    LoadOptions options = request.options();
    return options.parts() == 1
        ? turn.beginLoad(request.dictionary(), 0)
        : turn.beginPart(new Turns.Parts(request.dictionary(), options.id(), options.parts()));
  }

  private void load(
      Request.Load request, Streams streams, Optional<Identity> caller, Turns.Turn turn) {
    try (Load load =
        dictionaries.named(request.dictionary()).onBehalfOf(caller).begin(request.options())) {
      ValueRows rows = new ValueRows(scheduler, lanes);
      try {
        rows.read(column(streams, BulkCalls::refuseCodes, new UnfitCells(false)), load::newStream);
      } catch (PermacodeException failure) {
        if (failure.kind() == PermacodeException.Kind.INVALID) {
          load.refuse(failure.getMessage());
        }
        throw failure;
      }
      streams.checkCommitAsked();
      turn.awaitCluster(rows.count(), rows.bytes());
      LoadResult result = load.commit();
      answerCommitted(
          () -> {
            streams.sendSchema(
                ColumnWriter.codeSchema(result.mark(), dictionaries.report(request, result)));
            if (request.options().wantCodes()) {
              rows.sendCodes(streams::sendBatch);
            }
          });
    }
  }

  private void getOrAssign(
      Request.Assign request, Streams streams, Optional<Identity> caller, Turns.Turn turn) {
    UnfitCells unfit = request.newUnfitCells();
    Strings values = readFew(column(streams, BulkCalls::refuseCodes, unfit));
    streams.checkCommitAsked();
    Assigned assigned = assigners.getOrAssign(caller, request, values, turn);
    answerCommitted(
        () -> {
          streams.sendSchema(
              ColumnWriter.codeSchema(
                  assigned.mark(), dictionaries.report(request, assigned, unfit)));
          streams.sendBatch(ColumnWriter.batch(assigned.codes()));
        });
  }

  /** No failure after a commit may pass for a refusal, as that of an expired credential would. */
  private static void answerCommitted(Runnable answer) {
    try {
      answer.run();
    } catch (PermacodeException failure) {
      throw failure.kind() == PermacodeException.Kind.OUTCOME_UNKNOWN
          ? failure
          : new PermacodeException(
              PermacodeException.Kind.OUTCOME_UNKNOWN,
              "The load is committed, but its answer was cut short. " + failure.getMessage(),
              failure);
    }
  }

  private static Strings readFew(ColumnReader column) {
    Strings values = new Strings();
    column.readValues(values);
    if (column.readValues(new Strings())) {
      throw PermacodeException.invalid(
          "A get_or_assign takes up to 32,768 rows and 2 MiB. Send fewer, or make it a load.");
    }
    return values;
  }

  private void encode(Request.Encode request, Streams streams, Optional<Identity> caller) {
    Snapshot snapshot = dictionaries.at(request, caller);
    try (BulkEncoder encoder = snapshot.bulkEncoder()) {
      ValueRows rows = new ValueRows(scheduler, lanes);
      UnfitCells unfit = request.newUnfitCells();
      rows.read(column(streams, BulkCalls::refuseCodes, unfit), encoder::newStream);
      encoder.finish();
      if (!request.missesAreNull()) {
        rows.requireCodes(snapshot);
      }
      streams.sendSchema(
          ColumnWriter.codeSchema(
              snapshot.mark(),
              dictionaries.report(request, snapshot, rows.invalid() + unfit.rows())));
      rows.sendCodes(streams::sendBatch);
    }
  }

  private static void refuseCodes(Mark mark) {
    throw PermacodeException.invalid(
        "The column holds codes already, of the dictionary %s. Send the column of values."
            .formatted(mark.dictionary()));
  }

  private void decode(Request.Decode request, Streams streams, Optional<Identity> caller) {
    Snapshot snapshot = dictionaries.at(request.pin()).onBehalfOf(caller);
    try (Spool spool = new Spool(scheduler, spill, new Budget(budget.keptBytes()))) {
      CodeRows rows =
          new CodeRows(snapshot, request.binary(), scheduler, lanes, streams::sendBatch);
      ColumnReader codes =
          column(streams, mark -> snapshot.checkMark(mark, "the column"), new UnfitCells(false));
      request.pin().mark().ifPresent(codes::addMark);
      rows.read(codes, spool);
      streams.sendSchema(
          ColumnWriter.valueSchema(request.binary(), dictionaries.report(request.pin(), snapshot)));
      rows.sendValues();
    }
  }

  private ColumnReader column(Streams streams, Consumer<Mark> marks, UnfitCells unfit) {
    return new ColumnReader(streams.receivers(), budget.messageBytes(), marks, unfit);
  }
}

package dev.permacode.server.audit;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.security.Caller;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.PackedBlock;
import java.lang.System.Logger.Level;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Writes who changed what, and who read how many strings, by the certificates that this node saw.
 */
public final class AuditLog implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger("audit");

  private final LongFunction<String> names;
  private final Consumer<AuditLine> log;
  private final ReadTallies reads;

  /** {@code names} gives a dictionary's name, and may throw. */
  public AuditLog(Scheduler scheduler, LongFunction<String> names) {
    this(scheduler, names, text -> LOG.log(Level.INFO, text));
  }

  AuditLog(Scheduler scheduler, LongFunction<String> names, Consumer<String> lines) {
    this.names = names;
    this.log = line -> lines.accept(line.text());
    this.reads = new ReadTallies(scheduler, this::subjectOf, log);
  }

  public Reply during(Caller caller, Request<?> request, Supplier<Reply> answer) {
    return switch (request) {
      case CatalogRequest<?> direct -> duringChange(caller, direct, answer);
      case NodeRequest.Forward<?> forward -> duringChange(caller, forward.request(), answer);
      case NodeRequest.Decode it ->
          count(
              it.isExport() ? "export" : "decode",
              caller,
              it.onBehalfOf(),
              it.dictionary(),
              answer.get());
      // A node's own is for a repair.
      case NodeRequest.Salvage it when it.backup().isPresent() || caller.role() != Role.NODE -> {
        String other = it.backup().map(NodeRequest.ForBackup::onBehalfOf).orElse("");
        yield count("backup", caller, other, it.dictionary(), answer.get());
      }
      default -> answer.get();
    };
  }

  /** For a request that the caller's role or limits don't allow. */
  public void noteDenied(Caller caller, Request<?> request) {
    Request<?> inner = request instanceof NodeRequest.Forward<?> it ? it.request() : request;
    Optional<AuditLine> asked =
        switch (inner) {
          case CatalogRequest.ReadRecords it -> lineOfRead("backup", caller, it.dictionary());
          case NodeRequest.Salvage it -> lineOfRead("backup", caller, it.dictionary());
          case NodeRequest.Decode it when it.isExport() ->
              lineOfRead("export", caller, it.dictionary());
          case CatalogRequest<?> change -> lineOf(caller, change);
          default -> Optional.empty();
        };
    asked
        .map(it -> it.then(AdminChanges.failure(PermacodeException.Kind.DENIED, false)))
        .ifPresent(log);
  }

  private Optional<AuditLine> lineOfRead(String action, Caller caller, long dictionary) {
    return Optional.of(
        subjectOf(new ReadTallies.Reader(action, credentialOf(caller), "", dictionary)));
  }

  private Reply duringChange(Caller caller, CatalogRequest<?> request, Supplier<Reply> answer) {
    // First, since it may change the dictionary's name.
    AuditLine asked = lineOf(caller, request).orElse(null);
    if (asked == null) {
      return answer.get();
    }
    try {
      Reply reply = answer.get();
      AdminChanges.outcomeOf(request, reply).map(asked::then).ifPresent(log);
      return reply;
    } catch (PermacodeException e) {
      log.accept(asked.then(AdminChanges.failure(e.kind(), e.isAfterChange())));
      throw e;
    } catch (RuntimeException e) {
      log.accept(asked.then(AdminChanges.failure(PermacodeException.Kind.INTERNAL, true)));
      throw e;
    }
  }

  private Optional<AuditLine> lineOf(Caller caller, CatalogRequest<?> request) {
    return AdminChanges.of(request, this::nameOf)
        .map(it -> start(it.action(), credentialOf(caller)).then(it.details()));
  }

  private static AuditLine start(String action, String credential) {
    return AuditLine.EMPTY.with("action", action).with("credential", credential);
  }

  private static String credentialOf(Caller caller) {
    return caller.identity().map(Identity::name).orElse("");
  }

  /** Only a node may say that it reads for another. */
  private Reply count(String action, Caller caller, String other, long dictionary, Reply reply) {
    if (reply instanceof Reply.Blocks sent) {
      String own = credentialOf(caller);
      boolean isForOther = caller.role() == Role.NODE && !other.isEmpty();
      reads.add(
          new ReadTallies.Reader(
              action, isForOther ? other : own, isForOther ? own : "", dictionary),
          sent.blocks().stream().mapToLong(PackedBlock::countOf).sum(),
          !action.equals("decode"));
    }
    return reply;
  }

  private AuditLine subjectOf(ReadTallies.Reader reader) {
    AuditLine line = start(reader.action(), reader.credential());
    return (reader.via().isEmpty() ? line : line.with("via", reader.via()))
        .with("dictionary", nameOf(reader.dictionary()));
  }

  private String nameOf(long dictionary) {
    try {
      return names.apply(dictionary);
    } catch (PermacodeException droppedOrNew) {
      return "%016x".formatted(dictionary);
    }
  }

  @Override
  public void close() {
    reads.writeAll();
  }
}

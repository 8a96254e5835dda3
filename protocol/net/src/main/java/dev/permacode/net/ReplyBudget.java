package dev.permacode.net;

import dev.permacode.core.PermacodeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the memory of a server's replies until they have left. A connection has room while it
 * holds less than is left, so one that is slow to fetch its replies leaves half for the others.
 */
final class ReplyBudget {
  private static final int LIMIT_PER_WAITING_BYTE = 4;

  private final long limitBytes;

  /** The accounts that have shares waiting, the longest unserved first. */
  private final Set<Account> line = new LinkedHashSet<>();

  private long usedBytes;

  /** Of the requests that wait here, and meanwhile keep others out of the server. */
  private long waitingBytes;

  ReplyBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Whether even a connection that holds nothing has no room. */
  synchronized boolean isFull() {
    return usedBytes >= limitBytes;
  }

  private void grant() {
    List<Share> granted = new ArrayList<>();
    synchronized (this) {
      Iterator<Account> accounts = line.iterator();
      while (!isFull() && accounts.hasNext()) {
        Account account = accounts.next();
        if (account.hasRoom()) {
          Share share = account.nextInLine();
          share.count(share.wantedBytes);
          granted.add(share);
          accounts.remove();
          if (!account.waiting.isEmpty()) {
            line.add(account);
          }
          accounts = line.iterator();
        }
      }
    }
    granted.forEach(share -> share.granted.complete(true));
  }

  /** One connection's part. */
  final class Account {
    private final ArrayDeque<Share> waiting = new ArrayDeque<>();
    private long heldBytes;
    private long ownWaitingBytes;
    private boolean closed;

    boolean hasRoom() {
      synchronized (ReplyBudget.this) {
        return heldBytes < limitBytes - usedBytes;
      }
    }

    /** A share that holds nothing yet. */
    Share open() {
      return new Share(this, 0, 0);
    }

    /** The share holds the bytes once it is granted. Throws if too many requests wait already. */
    Share queue(int bytes, int requestBytes) {
      Share share = new Share(this, bytes, requestBytes);
      synchronized (ReplyBudget.this) {
        if (closed) {
          throw gone();
        } else if (requestBytes > 0
            && ownWaitingBytes >= limitBytes / LIMIT_PER_WAITING_BYTE - waitingBytes) {
          throw PermacodeException.unavailable(
              "It has more to answer than its callers fetch. Try again.");
        }
        ownWaitingBytes += requestBytes;
        waitingBytes += requestBytes;
        waiting.add(share);
        line.add(this);
      }
      grant();
      return share;
    }

    private Share nextInLine() {
      Share share = waiting.remove();
      ownWaitingBytes -= share.requestBytes;
      waitingBytes -= share.requestBytes;
      return share;
    }

    /** Fails the shares that wait. The others stay until they are released. */
    void close() {
      List<Share> dropped = new ArrayList<>();
      synchronized (ReplyBudget.this) {
        closed = true;
        line.remove(this);
        while (!waiting.isEmpty()) {
          dropped.add(nextInLine());
        }
      }
      dropped.forEach(share -> share.granted.completeExceptionally(gone()));
    }
  }

  private static PermacodeException gone() {
    return PermacodeException.unavailable("Its caller has gone.");
  }

  /** One reply's memory. */
  final class Share {
    final CompletableFuture<Boolean> granted = new CompletableFuture<>();
    private final Account account;
    private final int wantedBytes;
    private final int requestBytes;
    private int bytes;

    private Share(Account account, int wantedBytes, int requestBytes) {
      this.requestBytes = requestBytes;
      this.account = account;
      this.wantedBytes = wantedBytes;
    }

    /** The reply exists by now, so it is counted whether there is room or not. */
    void resize(int newBytes) {
      count(newBytes);
      grant();
    }

    void release() {
      resize(0);
    }

    boolean isInTheWay() {
      return isFull();
    }

    private void count(int newBytes) {
      synchronized (ReplyBudget.this) {
        usedBytes += newBytes - bytes;
        account.heldBytes += newBytes - bytes;
        bytes = newBytes;
      }
    }
  }
}

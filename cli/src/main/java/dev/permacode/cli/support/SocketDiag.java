package dev.permacode.cli.support;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.OptionalLong;

/** Asks Linux about one socket, in a time that doesn't grow with their number: sock_diag(7). */
final class SocketDiag implements OwnUserAndRoot.Owners {
  private static final int AF_INET = 2;
  private static final int AF_INET6 = 10;
  private static final int AF_NETLINK = 16;
  private static final int SOCK_DGRAM = 2;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int NETLINK_SOCK_DIAG = 4;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_LISTEN = 10;
  private static final short SOCK_DIAG_BY_FAMILY = 20;
  private static final short NLM_F_REQUEST = 1;

  /** Linux fixes its index. It matches sockets that are bound to it, and those bound to none. */
  private static final int LOOPBACK_DEVICE = 1;

  /** An nlmsghdr and an inet_diag_req_v2. */
  private static final int REQUEST_BYTES = 72;

  // Places in the answer, which is an nlmsghdr and an inet_diag_msg.
  private static final int TYPE = 4;
  private static final int SEQUENCE = 8;
  private static final int STATE = 17;
  private static final int USER = 80;
  private static final int INODE = 84;

  private static final FunctionDescriptor TRANSFER =
      FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
  private static final MethodHandle SOCKET =
      libc("socket", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
  private static final MethodHandle SEND = libc("send", TRANSFER);
  private static final MethodHandle RECV = libc("recv", TRANSFER);

  private final MemorySegment buffer = Arena.ofAuto().allocate(1024);

  /** Kept open, so that callers are known when descriptors are short. Negative if refused. */
  private final int kernel;

  private int sequence;

  SocketDiag() {
    try {
      kernel = (int) SOCKET.invokeExact(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  @SuppressWarnings("restricted") // The JDK knows no owner of a TCP socket.
  private static MethodHandle libc(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  @Override
  public synchronized OptionalLong of(InetSocketAddress port, InetSocketAddress caller) {
    ByteBuffer bytes = buffer.asByteBuffer().order(ByteOrder.nativeOrder());
    bytes.putInt(REQUEST_BYTES).putShort(SOCK_DIAG_BY_FAMILY).putShort(NLM_F_REQUEST);
    bytes.putInt(++sequence).putInt(0);
    bytes.put((byte) (caller.getAddress() instanceof Inet4Address ? AF_INET : AF_INET6));
    bytes.put((byte) IPPROTO_TCP).putShort((short) 0).putInt(/* every state */ -1);
    bytes.order(ByteOrder.BIG_ENDIAN).putShort((short) caller.getPort());
    bytes.putShort((short) port.getPort()).order(ByteOrder.nativeOrder());
    bytes.put(Arrays.copyOf(caller.getAddress().getAddress(), 16));
    bytes.put(Arrays.copyOf(port.getAddress().getAddress(), 16));
    bytes.putInt(LOOPBACK_DEVICE).putLong(/* no cookie */ -1);
    // A socket that was closed has no inode, and names root. One that is gone yields a listener.
    boolean found =
        exchange() >= INODE + Integer.BYTES
            && bytes.getShort(TYPE) == SOCK_DIAG_BY_FAMILY
            && bytes.getInt(SEQUENCE) == sequence
            && bytes.get(STATE) != TCP_LISTEN
            && bytes.getInt(INODE) != 0;
    return found
        ? OptionalLong.of(Integer.toUnsignedLong(bytes.getInt(USER)))
        : OptionalLong.empty();
  }

  /** The kernel has answered by the time that it has taken the question. */
  private long exchange() {
    try {
      long sent = (long) SEND.invokeExact(kernel, buffer, (long) REQUEST_BYTES, 0);
      return sent < 0
          ? sent
          : (long) RECV.invokeExact(kernel, buffer, buffer.byteSize(), MSG_DONTWAIT);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}

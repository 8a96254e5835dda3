package dev.permacode.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stands before a server on loopback, and lets a test lose, cut or make up its answers. */
public final class HttpProxy implements AutoCloseable {
  private static final Pattern LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");

  /** Gives the bytes that the client gets before its connection is closed. */
  @FunctionalInterface
  public interface Rule {
    byte[] answer(Request request) throws Exception;
  }

  /** The head ends with its empty line. */
  public record Request(URI server, String head, byte[] body) {
    /** Such as {@code GET /bucket/key HTTP/1.1}. */
    public String line() {
      return head.substring(0, head.indexOf('\r'));
    }

    /** The server's whole answer. */
    public byte[] forward() throws IOException {
      try (Socket socket = new Socket(server.getHost(), server.getPort())) {
        String last = head.replaceFirst("(?im)^connection: .*\r\n", "").strip();
        socket.setTcpNoDelay(true);
        socket
            .getOutputStream()
            .write((last + "\r\nConnection: close\r\n\r\n").getBytes(ISO_8859_1));
        socket.getOutputStream().write(body);
        return socket.getInputStream().readAllBytes();
      }
    }
  }

  private final ServerSocket listener = new ServerSocket(0, 500, InetAddress.getLoopbackAddress());
  private final URI server;
  private final List<String> lines = new CopyOnWriteArrayList<>();
  private volatile Rule rule = Request::forward;

  public HttpProxy(URI server) throws IOException {
    this.server = server;
    inBackground(this::accept);
  }

  public URI endpoint() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  public void follow(Rule next) {
    rule = next;
  }

  /** The first line of each request so far. */
  public List<String> requests() {
    return lines;
  }

  /** An answer with an error as S3 words it. */
  public static byte[] error(int status, String code) {
    return answer(status, "<Error><Code>" + code + "</Code><Message>Made up.</Message></Error>");
  }

  public static byte[] answer(int status, String body) {
    return "HTTP/1.1 %d X\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(status, body.length(), body)
        .getBytes(ISO_8859_1);
  }

  private static void inBackground(Runnable work) {
    Thread thread = new Thread(work);
    thread.setDaemon(true);
    thread.start();
  }

  private void accept() {
    try {
      while (true) {
        Socket client = listener.accept();
        inBackground(() -> serve(client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket client) {
    try (client) {
      Request request = read(new BufferedInputStream(client.getInputStream()));
      lines.add(request.line());
      client.getOutputStream().write(rule.answer(request));
    } catch (IOException gone) {
      // The client was killed, or has given up.
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }

  private Request read(InputStream in) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int next = in.read();
      if (next < 0) {
        throw new EOFException();
      }
      head.append((char) next);
    }
    Matcher stated = LENGTH.matcher(head);
    int length = stated.find() ? Integer.parseInt(stated.group(1)) : 0;
    byte[] body = in.readNBytes(length);
    if (body.length < length) {
      throw new EOFException();
    }
    return new Request(server, head.toString(), body);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}

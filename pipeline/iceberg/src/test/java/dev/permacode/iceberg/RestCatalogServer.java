package dev.permacode.iceberg;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;

/** Iceberg's reference REST catalog on loopback, in front of any other catalog. */
public final class RestCatalogServer implements AutoCloseable {
  private final Server server =
      new Server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  private volatile Consumer<HTTPRequest> gate = _ -> {};
  private volatile UnaryOperator<RESTResponse> editor = UnaryOperator.identity();

  public RestCatalogServer(Catalog backend) throws Exception {
    RESTCatalogAdapter adapter =
        new RESTCatalogAdapter(backend) {
          @Override
          protected <T extends RESTResponse> T execute(
              HTTPRequest request,
              Class<T> type,
              Consumer<ErrorResponse> errors,
              Consumer<Map<String, String>> headers) {
            try {
              gate.accept(request);
            } catch (RuntimeException refusal) {
              ErrorResponse.Builder error = ErrorResponse.builder();
              configureResponseFromException(refusal, error);
              errors.accept(error.build());
              throw new RESTException(refusal, "The gate refused.");
            }
            T answer = super.execute(request, type, errors, headers);
            return answer == null ? null : type.cast(editor.apply(answer));
          }
        };
    ServletContextHandler context = new ServletContextHandler();
    context.addServlet(new ServletHolder(new RESTCatalogServlet(adapter)), "/*");
    server.setHandler(context);
    server.start();
  }

  public String uri() {
    return "http://127.0.0.1:" + ((ServerConnector) server.getConnectors()[0]).getLocalPort();
  }

  /** The gate sees each request first, and refuses one by throwing an exception of Iceberg's. */
  public void beforeEachRequest(Consumer<HTTPRequest> gate) {
    this.gate = gate;
  }

  public void editAnswers(UnaryOperator<RESTResponse> editor) {
    this.editor = editor;
  }

  @Override
  public void close() throws Exception {
    server.stop();
  }
}

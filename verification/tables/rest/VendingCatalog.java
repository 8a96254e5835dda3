import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.rest.HTTPRequest;
import org.apache.iceberg.rest.RESTCatalogAdapter;
import org.apache.iceberg.rest.RESTCatalogServlet;
import org.apache.iceberg.rest.RESTResponse;
import org.apache.iceberg.rest.credentials.ImmutableCredential;
import org.apache.iceberg.rest.responses.ErrorResponse;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.ee10.servlet.ServletHolder;
import org.eclipse.jetty.server.Server;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.sts.StsClient;

/**
 * Iceberg's reference REST catalog, over a new bucket. Each load of a table gets new temporary
 * keys, which open only that table's folder. The arguments are its port, its SQLite file and the
 * store's address.
 */
public final class VendingCatalog {
  private static final String POLICY =
      """
      {"Version": "2012-10-17", "Statement": [
        {"Effect": "Allow", "Action": ["s3:*"], "Resource": ["arn:aws:s3:::lake/%1$s/*"]},
        {"Effect": "Allow", "Action": ["s3:ListBucket"], "Resource": ["arn:aws:s3:::lake"],
         "Condition": {"StringLike": {"s3:prefix": ["%1$s/*"]}}}]}
      """;

  public static void main(String[] arguments) throws Exception {
    URI store = URI.create(arguments[2]);
    try (S3Client s3 = S3Client.builder().endpointOverride(store).forcePathStyle(true).build()) {
      s3.createBucket(bucket -> bucket.bucket("lake"));
    }
    JdbcCatalog tables = new JdbcCatalog();
    tables.initialize(
        "lake",
        Map.of(
            "uri", "jdbc:sqlite:" + arguments[1] + "?busy_timeout=60000",
            "warehouse", "s3://lake/tables",
            "jdbc.schema-version", "V1",
            "io-impl", "org.apache.iceberg.aws.s3.S3FileIO",
            "s3.endpoint", store.toString(),
            "s3.path-style-access", "true"));
    StsClient keys = StsClient.builder().endpointOverride(store).build();
    RESTCatalogAdapter adapter =
        new RESTCatalogAdapter(tables) {
          @Override
          protected <T extends RESTResponse> T execute(
              HTTPRequest request,
              Class<T> type,
              Consumer<ErrorResponse> errors,
              Consumer<Map<String, String>> headers) {
            T answer = super.execute(request, type, errors, headers);
            return answer instanceof LoadTableResponse table
                ? type.cast(withKeys(table, keys))
                : answer;
          }
        };
    ServletContextHandler context = new ServletContextHandler();
    context.addServlet(new ServletHolder(new RESTCatalogServlet(adapter)), "/*");
    Server server =
        new Server(
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[0])));
    server.setHandler(context);
    server.start();
  }

  /** Older clients look for keys in the answer's settings, so they are there too. */
  private static LoadTableResponse withKeys(LoadTableResponse table, StsClient keys) {
    String folder = table.tableMetadata().location();
    var granted =
        keys.assumeRole(
                role ->
                    role.roleArn("arn:aws:iam::000000000000:role/table")
                        .roleSessionName("table")
                        .durationSeconds(3600)
                        .policy(POLICY.formatted(folder.substring("s3://lake/".length()))))
            .credentials();
    Map<String, String> settings =
        Map.of(
            "s3.access-key-id", granted.accessKeyId(),
            "s3.secret-access-key", granted.secretAccessKey(),
            "s3.session-token", granted.sessionToken());
    return LoadTableResponse.builder()
        .withTableMetadata(table.tableMetadata())
        .addAllConfig(settings)
        .addCredential(ImmutableCredential.builder().prefix(folder).config(settings).build())
        .build();
  }
}

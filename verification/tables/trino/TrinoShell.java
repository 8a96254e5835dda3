import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.trino.plugin.iceberg.IcebergPlugin;
import io.trino.spi.variant.Variant;
import io.trino.testing.MaterializedRow;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TestingSession;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.time.temporal.Temporal;

/**
 * A whole Trino server on the catalog that the first argument sets up, and on the port that is the
 * second. Each line of input is a query in JSON, and is answered with its rows or its error.
 */
public final class TrinoShell {
  public static void main(String[] arguments) throws Exception {
    // Trino takes System.out over for its log.
    PrintStream answers = new PrintStream(new FileOutputStream(FileDescriptor.out), true);
    System.setOut(System.err);
    ObjectMapper json =
        new ObjectMapper()
            .registerModule(
                new SimpleModule()
                    .addSerializer(Temporal.class, ToStringSerializer.instance)
                    .addSerializer(Variant.class, ToStringSerializer.instance));
    var session = TestingSession.testSessionBuilder().setCatalog("lake").setSchema("db").build();
    try (var trino =
        new StandaloneQueryRunner(
            session, server -> server.addProperty("http-server.http.port", arguments[1]))) {
      trino.installPlugin(new IcebergPlugin());
      trino.createCatalog(
          "lake", "iceberg", json.readerForMapOf(String.class).readValue(arguments[0]));
      for (String line; (line = IO.readln()) != null; ) {
        Object answer;
        try {
          answer =
              trino.execute(json.readTree(line).asText()).getMaterializedRows().stream()
                  .map(MaterializedRow::getFields)
                  .toList();
        } catch (RuntimeException failure) {
          answer = failure.toString();
        }
        answers.println(json.writeValueAsString(answer));
      }
    }
    System.exit(0);
  }
}

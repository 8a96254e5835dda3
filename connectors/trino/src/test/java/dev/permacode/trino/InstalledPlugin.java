package dev.permacode.trino;

import com.google.inject.Key;
import io.trino.server.PluginInstaller;
import io.trino.server.ServerPluginsProviderConfig;
import io.trino.server.testing.TestingTrinoServer;
import io.trino.testing.QueryRunner;
import io.trino.testing.StandaloneQueryRunner;
import io.trino.testing.TestingSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Starts a whole Trino in this process, with the finished jar in {@code plugin/permacode/}. Trino's
 * own loader gives the plugin nothing of the tests' class path but the SPI.
 */
final class InstalledPlugin {
  private static final Path JAR = Path.of(System.getProperty("plugin.jar"));

  private InstalledPlugin() {}

  static QueryRunner startTrino() throws IOException {
    QueryRunner trino =
        new StandaloneQueryRunner(
            TestingSession.testSessionBuilder()
                .setCatalog("permacode")
                .setSchema("default")
                .build(),
            server -> server.addProperty("task.max-index-memory", "2MB"));
    TestingTrinoServer server = trino.getCoordinator();
    Path plugins =
        server
            .getInstance(Key.get(ServerPluginsProviderConfig.class))
            .getInstalledPluginsDirs()
            .getFirst();
    Files.copy(JAR, Files.createDirectory(plugins.resolve("permacode")).resolve(JAR.getFileName()));
    server.getInstance(Key.get(PluginInstaller.class)).loadPlugins();
    return trino;
  }
}
